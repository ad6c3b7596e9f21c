# run2.sh "start's variants" "the candidate's" SEED SECONDS SCENARIO...
side=$(basename $PWD); cd ../candidate; n=$(($(cat /var/tmp/n-$side 2>/dev/null || echo 0)+1)); echo $n > /var/tmp/n-$side
[ -f /var/tmp/t0 ] || date +%s > /var/tmp/t0
[ $side = start ] && vs=$1 || vs=$2; seed=$3$n; limit=$4; shift 4
for v in $vs; do
  [ $(( $(date +%s) - $(cat /var/tmp/t0) )) -gt $limit ] && exit 0
  o=/var/tmp/o-$v-$n
  VARIANT=$v timeout 110 bin/tidelab bench "$@" --seed $seed --apps /var/tmp/apps --dir $o.d --out $o >$o.log 2>&1 || tail -c 160 $o.log
  echo -n "$v ${SECONDS}s "; python3 exp/show.py $o | sed 's/\[[^]]*\]//g'; grep 'path of the slowest  ' $o.log; tail -1 $o.log | grep -o 'read .*'
done
