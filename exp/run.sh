side=$(basename $PWD); cd ../candidate; n=$(($(cat /var/tmp/n-$side 2>/dev/null || echo 0)+1)); echo $n > /var/tmp/n-$side
export VARIANT_FILE=/var/tmp/variant
order=(x "W P R" "P R W" "R W P"); more=(x "W R D" "D W R" "R D W")
b() { rm -rf /var/tmp/tidelab /var/tmp/o.json; timeout 130 bin/tidelab bench "$@" --out /var/tmp/o >/var/tmp/log 2>&1 || tail -c 200 /var/tmp/log; python3 exp/show.py /var/tmp/o.json $SLOWEST; echo ${SECONDS}s; }
sizes='--stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms'
if [ $side = start ]; then
  export VARIANTS="R1 ${order[n]}"
  b lone $sizes --wakes 15 --train 1 --seed 820$n
  b burst slow-disk $sizes --burst 16 --hot-wakes 16 --wakes 32 --train 0 --window 3s --follow 1s --seed 820$n
else
  export VARIANTS="R1 ${more[n]}"
  SLOWEST=1 b mixed-storm --quick --wakes 92 --floor 0 --rest 300ms --seed 810$n
fi
