# run4.sh SECONDS. Start's runs: the mixed storm, each variant in turn. The candidate's: burst and slow-disk, side by side on ten cores each.
side=$(basename $PWD); cd ../candidate; n=$(($(cat /var/tmp/n-$side 2>/dev/null || echo 0)+1)); echo $n > /var/tmp/n-$side
left() { echo $(( $(cat /var/tmp/t0) + limit - $(date +%s) )); }; limit=$1
order=(x 'B S,Q S,Q,V,C,D' 'S,Q S,Q,V,C,D B' 'S,Q,V,C,D B S,Q')
b() { [ $(left) -gt 30 ] || return; o=/var/tmp/o-$v-$1-$n
  VARIANT=$v timeout $(left) $pin bin/tidelab bench "$@" --seed 5520$n --apps /var/tmp/apps --dir $o.d --out $o >$o.log 2>&1 || tail -c 90 $o.log
  echo -n "$v ${SECONDS}s "; python3 exp/show.py $o 2>&1 | tail -1 | sed 's/\[[^]]*\]//g'; }
i=0; for v in ${order[n]}; do
  if [ $side = start ]; then
    b mixed-storm --quick --wakes 92 --floor 0 --rest 300ms; grep 'path of the slowest  ' $o.log | cut -c21-; tail -1 $o.log | grep -o 'slowest tenth [0-9]*\|read .*steal [0-9.]*'
  else
    [ $(left) -gt $((n==2 ? 200 : 50)) ] || exit 0
    pin="taskset -c $((i*10))-$((i*10+9))"; i=$((i+1))
    { b burst slow-disk --stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --node-cores 0 --burst 16 --hot-wakes 16 --wakes 32 --train 0 --window 3s --follow 1s
      grep 'slowest 100%' $o.log | cut -d: -f2; } > /var/tmp/lane$i 2>&1 &
  fi
done; wait; [ $side = start ] || cat /var/tmp/lane?
