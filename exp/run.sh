# run.sh "variants of even runs" "variants of odd runs" FIRST_SEED
cd ../candidate; n=$(cat /var/tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /var/tmp/n
[ -f /var/tmp/t0 ] || date +%s > /var/tmp/t0
[ $((n%2)) = 0 ] && vs=$1 || vs=$2
for v in $vs; do
  [ $(( $(date +%s) - $(cat /var/tmp/t0) )) -gt ${4:-400} ] && exit 0
  t=$SECONDS; rm -rf /var/tmp/lab; mkdir /var/tmp/lab; chmod --reference /var/tmp/golden /var/tmp/lab
  (cd /var/tmp/golden; tar -cS --xattrs --xattrs-include='*' --format=posix --exclude='*.layer' . 2>/dev/null | tar -xp --numeric-owner --xattrs --xattrs-include='*' -C ../lab; find . -name '*.layer' -exec ln {} ../lab/{} \; ); sync
  o=/var/tmp/o-$v-$n
  env FLOG=$o.f $(echo $v, | sed 's/,/=1 /g') timeout 80 bin/tidelab bench $(cat exp/flags) --seed $((n/2+$3)) --binary $PWD/bin/tidewell --out $o > /var/tmp/log 2>&1 || tail -c 300 /var/tmp/log
  echo -n "$v $((SECONDS-t))s "; python3 exp/show.py $o 5 2>&1 | tail -6
done
