# slow.sh NAME MODE SEED: slow-disk with heaps of HEAP MB. BINARY is the node's.
o=$W/$1-$2-$3; rm -rf $o.*
X_MODE=$2 FLOG=$o.f bin/tidelab bench slow-disk --stacks 3 --heap-mb ${HEAP:-128} --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --hot-wakes 16 --wakes 38 --train 0 \
  --window 3s --follow 1s --floor 0 --seed $3 --binary ${BINARY:-bin/tidewell} --dir $W/slow-$1-$2-$3 --out $o $MORE >$o.log 2>&1 || tail -c 600 $o.log
