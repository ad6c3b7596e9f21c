# machine.sh OWN-CORE: what a fault costs in the small program, in µs.
grep -m1 'model name' /proc/cpuinfo | cut -c13-40; uname -r
q=$(grep -m1 'req\.0' /proc/interrupts | cut -d: -f1 | tr -d ' '); i=$(cat /proc/irq/$q/effective_affinity_list); echo irq $i
r() { taskset -c 8-15 $X /var/tmp/oc.bin 5 "$@" | tail -n +2 | awk '{printf "%s %s/%s; ", $1, $3, $8}'; echo; }; X=$1
echo -n "one: "; r 1 1 0 raw rawspin pool poll spin own
echo -n "irq awake: "; IRQ=$i r 1 1 0 raw rawspin pool poll spin own
echo -n "512K: "; BULK=512 r 1 1 0 raw rawspin pool spin own
echo -n "128K: "; BULK=128 r 1 1 0 raw rawspin pool spin own
echo -n "six threads: "; r 1 6 0 raw pool spin own
p=; for c in 8 9 10 11 12 13 14 15 $i; do taskset -c $c chrt -i 0 timeout 20 sh -c 'while :; do :; done' & p="$p $!"; done
echo -n "all awake: "; r 1 1 0 raw pool poll spin; r 1 6 0 raw pool; kill $p
