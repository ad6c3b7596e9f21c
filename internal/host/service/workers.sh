# The start of an app that has workers. The node appends a call of supervise for each, and then
# the server's command. All of it is in the app's sandbox, and so in its limits and its image.

# label copies a worker's output, up to its last line after a SIGTERM.
label() {
	trap '' TERM
	while IFS= read -r line || [ -n "$line" ]; do
		printf '[%s] %s\n' "$1" "$line"
	done
}

# keep_running NAME COMMAND... ends at the SIGTERM that all of the app's processes get.
keep_running() {
	record=/tmp/.tidewell-workers/$1 restarts=0 pause=1
	shift
	unset PORT
	until [ -d /tmp/.tidewell-serving ]; do sleep 0.1; done
	mark_as_lasting &
	while :; do
		report running
		began=$(date +%s)
		"$@"
		status=$? ran=$(($(date +%s) - began))
		if [ "$status" = 0 ] && [ "$restarts" = 0 ] && [ ! -e "$record.lasting" ]; then
			kill $! 2>/dev/null
			report finished
			echo "(finished at once, so it is not started again)"
			return
		fi
		[ "$ran" -lt 60 ] || pause=1
		report "exited with status $status"
		echo "(exited with status $status; it starts again in $pause s)"
		sleep "$pause"
		restarts=$((restarts + 1)) pause=$((pause < 30 ? pause * 2 : 60))
	done
}

# The clock also counts the time that the app is asleep. Of that, each of these steps counts at most its second.
mark_as_lasting() {
	for _ in 1 2 3 4 5 6 7 8 9 10; do sleep 1; done
	: >"$record.lasting"
}

report() {
	mkdir -p "${record%/*}" && echo "$restarts $1" >"$record"
}

# The subshell leaves at once, so the server has no children that it did not start.
supervise() {
	(keep_running "$@" 2>&1 | label "$1" &)
}
