# Start's runs time five variants side by side, on six cores each. The candidate's time full-storm with and without R.
side=$(basename $PWD); cd ../candidate; n=$(($(cat /var/tmp/n-$side 2>/dev/null || echo 0)+1)); echo $n > /var/tmp/n-$side
[ -f /var/tmp/t0 ] || date +%s > /var/tmp/t0
late() { [ $(( $(date +%s) - $(cat /var/tmp/t0) )) -gt $1 ]; }
b() { o=/var/tmp/o-$v-$1-$n; VARIANT=$v FLOG=$o.f timeout 110 $pin bin/tidelab bench "$@" --seed 5510$n --apps /var/tmp/apps --dir $o.d --out $o >$o.log 2>&1 || tail -c 60 $o.log; python3 exp/show.py $o 2>&1 | tail -1 | sed 's/\[[^]]*\]//g' | tr -d '\n'; }
sizes='--stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --node-cores 0'
if [ $side = start ]; then
  late 440 && exit 0
  i=0; for v in B P S V,F S,V,F,H,C; do
    pin="taskset -c $((i*6))-$((i*6+5))"; i=$((i+1))
    { echo -n "$v "; b burst slow-disk $sizes --burst 16 --hot-wakes 16 --wakes 32 --train 0 --window 3s --follow 1s
      grep 'slowest 100%' $o.log | cut -d: -f2 | sed 's/ \([a-z]\{3\}\)[a-z]*\(-f\)\?[a-z-]* / \1\2/g' | tr '\n' ' '
      b lone $sizes --wakes 15 --train 1; echo ${SECONDS}s; } > /var/tmp/lane$i &
  done; wait; cat /var/tmp/lane?
else
  late 340 && exit 0
  for v in B R; do
    echo -n "$v "; b full-storm --quick --wakes 21 --floor 0; echo ${SECONDS}s; python3 exp/bursts.py $o.f 3 300 | cut -c1-290; rm -rf $o.d
  done
fi
