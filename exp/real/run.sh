#!/bin/bash
# In the folder that prepare.sh filled, with tidewell and tidelab in PATH. Writes NAME.jsonl.
export CLUSTER=$PWD/c PROXY=${PROXY:-8080}; drive=$(dirname "$0")/drive.py
tidewell dev --empty --dir $CLUSTER --port $PROXY >dev.log 2>&1 & echo $! >dev.pid
until [ -f c/cluster.json ]; do sleep 1; done
export TIDEWELL_API=$(jq -r '.nodes[0].api' c/cluster.json) TIDEWELL_TOKEN=$(jq -r .token c/cluster.json)
tidelab evict --dir $CLUSTER/node0 --dir $CLUSTER/node1 --dir $CLUSTER/node2 --every 1s & echo $! >evict.pid
for a in parse wiki tryton; do tidewell deploy $a $a --runtime none --idle 75s --sleep-anyway >$a.log 2>&1 & apps="$apps $!"; done; wait $apps; apps=
afresh() { flock turn tidewell restart $a >/dev/null 2>&1; flock turn $drive more $a; }
for a in parse wiki tryton; do
	(flock turn $drive seed $a; $drive six $a; afresh; $drive wakes $a; afresh; $drive floor $a; afresh; $drive floor-six $a; PAUSE=1 $drive boot $a) >$a.jsonl 2>$a.err & apps="$apps $!"
done; wait $apps; echo done
