#!/usr/bin/env bash
# exp/side.sh SCENARIO RELEASE VARIANT...: runs the variants side by side on cores of their own, with one seed. "rel" is the release.
root=$(realpath "$(dirname "$0")/..") scenario=$1 release=$(realpath "$2") dir=/var/tmp/side$$ seed=$RANDOM
shift 2
case $scenario in
small) step=4 width=2 flags="--idle 2s --window 6s --follow 3s --wakes ${WAKES:-45}" ;;
slow-disk) step=6 width=6 flags="--stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --hot-wakes 16 --wakes ${WAKES:-76} --train 0 --window 3s --follow 1s" ;;
esac
mkdir -p -m 755 $dir
i=0
for variant; do
	binary=$root/bin/tidewell first=$(((i + seed) % $# * step))
	[ "$variant" != rel ] || binary=$release
	TRIAL=$variant TRIAL_LOG=$dir/$i.trial timeout -s INT -k 20 "${LIMIT:-115}" taskset -c $first-$((first + width - 1)) "$root/bin/tidelab" bench $scenario $flags \
		--seed $seed --binary "$binary" --apps "$root/bin/apps" --dir $dir/$i --out $dir/$i >$dir/$i.log 2>&1 &
	i=$((i + 1))
done
wait
df -h $dir | tail -1
echo "$scenario, seed $seed, $SECONDS s"
python3 "$root/exp/sum.py" $dir $scenario "$@"
rm -rf $dir
