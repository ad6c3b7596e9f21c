# The start of an app that has workers. The node appends a call of supervise for each, and then
# the server's command. All of it is in the app's sandbox, and so in its limits and its image.
# A worker inherits what is assigned to a variable of its app's, so those of keep_running have a prefix.

# utility runs a standard program, which the app's PATH may lack.
utility() {
	PATH=$PATH:/usr/bin:/bin "$@"
}

# label copies a worker's output, up to its last line after a SIGTERM.
label() {
	trap '' TERM
	while IFS= read -r line || [ -n "$line" ]; do
		printf '[%s] %s\n' "$1" "$line"
	done
}

# keep_running NAME COMMAND... ends at the SIGTERM that a stop sends to it and to its command.
keep_running() {
	tidewell_record=/tmp/.tidewell-workers/$1 tidewell_restarts=0 tidewell_pause=1
	shift
	unset PORT
	until [ -d /tmp/.tidewell-serving ]; do utility sleep 0.1; done
	mark_as_lasting &
	while :; do
		report running
		tidewell_began=$(utility date +%s)
		"$@"
		tidewell_status=$? tidewell_ran=$(($(utility date +%s) - tidewell_began))
		if [ "$tidewell_status" = 0 ] && [ "$tidewell_restarts" = 0 ] && [ ! -e "$tidewell_record.lasting" ]; then
			kill $! 2>/dev/null
			report finished
			echo "(finished at once, so it is not started again)"
			return
		fi
		[ "$tidewell_ran" -lt 60 ] || tidewell_pause=1
		report "exited with status $tidewell_status"
		echo "(exited with status $tidewell_status; it starts again in $tidewell_pause s)"
		utility sleep "$tidewell_pause"
		tidewell_restarts=$((tidewell_restarts + 1)) tidewell_pause=$((tidewell_pause < 30 ? tidewell_pause * 2 : 60))
	done
}

# The clock also counts the time that the app is asleep. Of that, each of these steps counts at most its second.
mark_as_lasting() {
	for _ in 1 2 3 4 5 6 7 8 9 10; do utility sleep 1; done
	: >"$tidewell_record.lasting"
}

report() {
	utility mkdir -p "${tidewell_record%/*}" && echo "$tidewell_restarts $1" >"$tidewell_record"
}

# A pipeline's commands run side by side as with &, which would have them ignore SIGINT and SIGQUIT. The last
# ends the subshell that waits for them, so the server has no children that it did not start.
supervise() {
	(
		keep_running "$@" 2>&1 | label "$1" >&2 | /bin/sh -c 'kill -s PIPE $PPID'
		:
	)
}
