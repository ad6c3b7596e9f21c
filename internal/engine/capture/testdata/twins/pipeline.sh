#!/bin/bash
# Reads on from a pipeline that is blocked at every stage in an atomic write, and signals a job that waits for it.
exec 3< <(stdbuf -o4096 seq -f %.0f 999999999 | dd bs=4096 conv=swab | dd bs=4096)
mkfifo /tmp/replies
exec 4<>/tmp/replies
(
	trap 'echo signalled >&4' USR1
	sleep 99999 &
	echo waiting >&4
	while :; do wait; done
) &
job=$!
read -r reply <&4
read -r first <&3
echo ready
while read -r _; do
	kill -USR1 "$job"
	read -r reply <&4
	echo "$first $reply $(head -c 200000 <&3 | cksum) $(jobs -r | wc -l)"
done
