# up NAME BINARY BASE; down NAME
up() { local d=$R/c-$1 b=$3 i; mkdir -p $d; head -c32 /dev/urandom | od -An -tx1 | tr -d ' \n' > $d/key; echo tokentokentokentokentokentoken00 > $d/token; chmod 600 $d/key $d/token; : > $d/pids
 for i in 1 2 3; do VARIANT=$1 taskset -c $((i*8))-$((i*8+7)) $2 node --name n$i --machine m$i --dir $d/n$i --http 127.0.0.1:$((b+i)) --api 127.0.0.1:$((b+10+i)) --peer 127.0.0.1:$((b+20+i)) --profile 127.0.0.1:$((b+30+i)) --join 127.0.0.1:$((b+21)),127.0.0.1:$((b+22)),127.0.0.1:$((b+23)) --key-file $d/key --token-file $d/token >$d/n$i.log 2>&1 & echo $! >> $d/pids; done
 sleep 5; TIDEWELL_API=127.0.0.1:$((b+11)) TIDEWELL_TOKEN=$(cat $d/token) $2 deploy a $APP --node n1 -e SEED=00112233445566778899aabbccddeeff -e VARIANT=$1 -e WORDS=a -e HEAP=bytes -e HEAP_MB=32 -e DB_MB=4 -e CACHE_MB=4 | tail -1
 curl -s -XPOST -H 'Host: a.localhost' 127.0.0.1:$((b+1))/seed; echo; }
down() { kill -9 $(cat $R/c-$1/pids); sleep 1; rm -rf $R/c-$1; }
mem() { for i in 1 2 3; do curl -s "127.0.0.1:$(($1+30+i))/debug/pprof/heap?debug=1" | awk '/^# (TotalAlloc|Mallocs) /{printf "%s ",$4}'; done; }
# allocs BASE load-args: bytes and objects a request, on each node
allocs() { local b=$1; shift; a=$(mem $b); n=$($R/load -base $b "$@" | awk '{print $NF}'); z=$(mem $b); echo $n $a $z | awk '{for(i=2;i<=7;i++)printf "%.0f ",($(i+6)-$i)/$1; print "n="$1}'; }
# cycle NAME BINARY BASE
cycle() { for k in 1 2 3; do TIDEWELL_API=127.0.0.1:$(($3+11)) TIDEWELL_TOKEN=$(cat $R/c-$1/token) $2 sleep a >/dev/null; sleep .3; $R/load -base $3 -c 1 -d 2ms -m ref >/dev/null; done; }
