# run.sh "variants of even runs" "variants of odd runs"
cd ../candidate; n=$(cat /var/tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /var/tmp/n
[ $((n%2)) = 0 ] && vs=$1 || vs=$2
for v in $vs; do
  rm -rf /var/tmp/lab; cp -a /var/tmp/golden /var/tmp/lab; sync
  t=$SECONDS
  env $(echo ${v#*:} | tr , ' ' | grep =) timeout 100 bin/tidelab bench $(cat exp/flags) --seed $((n/2+71)) --binary $PWD/bin/${v%%:*} --keep --dir /var/tmp/lab --out /var/tmp/o-$v-$n > /var/tmp/log 2>&1 || tail -c 300 /var/tmp/log
  echo "$v $((SECONDS-t))s $(tail -1 /var/tmp/log | cut -c7-330)"
  python3 exp/show.py /var/tmp/o-$v-$n.json
  cat /var/tmp/block-* 2>/dev/null | sort -n | tail -1; rm -f /var/tmp/block-*
done
