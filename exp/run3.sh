# run3.sh SECONDS. Three variants side by side, on ten cores each. "old" is the start commit.
side=$(basename $PWD); cd ../candidate; n=$(($(cat /var/tmp/n-$side 2>/dev/null || echo 0)+1)); echo $n > /var/tmp/n-$side
[ -f /var/tmp/t0 ] || date +%s > /var/tmp/t0
[ $(( $(date +%s) - $(cat /var/tmp/t0) )) -gt $1 ] && exit 0
[ $side = start ] && vs='old B S,V,C' || vs='P P,N S,V,C,D'
i=0; for v in $vs; do
  cores=$((i*10))-$((i*10+9)); i=$((i+1)); o=/var/tmp/o-$v-$n; binary=$PWD/bin/tidewell; [ $v = old ] && binary=$PWD/../start/bin/tidewell
  { VARIANT=$v timeout 110 taskset -c $cores bin/tidelab bench burst slow-disk --stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --node-cores 0 \
      --burst 16 --hot-wakes 16 --wakes 32 --train 0 --window 3s --follow 1s --seed 5520$n --binary $binary --apps /var/tmp/apps --dir $o.d --out $o >$o.log 2>&1 || tail -c 90 $o.log
    echo -n "$v ${SECONDS}s "; python3 exp/show.py $o | sed 's/\[[^]]*\]//g'; grep 'slowest 100%' $o.log | cut -d: -f2; python3 exp/show.py $o | grep -o '\[[^]]*\]' | tail -1
    grep '^slow-disk, Server' $o.log | grep -oE ' (app-faults|db-faults|app-rebuild-pages|claim|held) [0-9.]+' | tr -d '\n'; echo; } > /var/tmp/lane$i 2>&1 &
done; wait; cat /var/tmp/lane?
