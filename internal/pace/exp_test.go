package pace
import ("testing";"testing/synctest";"time";"strconv";"slices";"math/rand/v2")
func TestExp(t *testing.T) {
 for _, secs := range []float64{1.5,2,2.5,3,4,10,50} {
  var n, ref int; var slow, slowRef time.Duration
  for seed := range uint64(10) { synctest.Test(t, func(t *testing.T) {
   r := rand.New(rand.NewPCG(seed,1)); tr := newTraffic(t, 3000)
   for i := range 16 { tr.send(strconv.Itoa(i), 100) }
   tr.sending.Wait(); tr.answered=nil
   count, over := int(secs*30), time.Second
   if secs>5 { over = 5*time.Second }
   for range count { f:=80; if r.IntN(100)==0 {f=2100}; tr.send(strconv.Itoa(r.IntN(16)), f); time.Sleep(over/time.Duration(count)) }
   tr.sending.Wait(); n+=count; ref+=len(tr.refused); slow=max(slow,slices.Max(tr.answered)); slowRef=max(slowRef,slices.Max(append(tr.refused,0)))
  })}
  t.Log(secs,n,ref,slow,slowRef)
 }
}
