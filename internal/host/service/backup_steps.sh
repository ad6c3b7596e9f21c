# The steps of a backup and of a restore. The arguments name one, and are passed to it.
set -euo pipefail
export PGCLIENTENCODING=UTF8 # the app's choice may lack characters, or merge them

NO_TIMEOUTS='-c statement_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0'

ask() {
	PGOPTIONS="$NO_TIMEOUTS -c search_path=pg_catalog -c quote_all_identifiers=off" \
		psql --no-psqlrc --quiet --tuples-only --no-align --set=ON_ERROR_STOP=1 "$@"
}

# The role backup may have connections that the app cannot take. An old cluster lacks it.
# The login also tells whether the server has transaction_timeout, which one before 17 would refuse.
choose_role() {
	local version show_version=(psql --no-psqlrc --command='\echo :SERVER_VERSION_NUM')
	if version=$("${show_version[@]}" --username=backup 2>/dev/null); then PGUSER=backup; else version=$("${show_version[@]}" 2>/dev/null) || return 0; fi
	if ((version >= 170000)); then NO_TIMEOUTS+=' -c transaction_timeout=0'; fi
}

# These reach the app's database through its port.

# Prints the argument for prepare_dump, if pg_dump would fail without it: it locks every relation at once, and must read every row.
dump_needs() {
	choose_role
	ask --command "SELECT count(*) / 50 + current_setting('max_locks_per_transaction')::int FROM pg_class WHERE relkind IN ('r', 'p', 'S', 'v', 'm')
		HAVING count(*) > 100 * current_setting('max_locks_per_transaction')::int
			OR bool_or(relforcerowsecurity OR relkind IN ('r', 'S') AND oid >= 16384 AND NOT has_table_privilege(oid, 'SELECT')) AND to_regrole('backup') IS NULL"
}

BEGIN='BEGIN ISOLATION LEVEL REPEATABLE READ'
# LOCK refuses a materialized view, and whatever else locks one also takes the transaction's snapshot.
LOCKS="SELECT format(CASE relkind WHEN 'm' THEN 'PREPARE locks AS TABLE %s \; DEALLOCATE locks;' ELSE 'LOCK ONLY %s IN ACCESS SHARE MODE;' END, oid::regclass) FROM pg_class
	WHERE relkind IN ('r', 'p', 'm') AND oid >= 16384 AND relpersistence <> 't' AND has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') ORDER BY oid"
HANDOVER='1953064037, 2003135596' # an advisory lock
GIVE_WAY="WITH RECURSIVE waits (dump, pid) AS (
		SELECT pid, unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE application_name = 'tidewell-dump' AND wait_event_type = 'Lock'
		UNION SELECT dump, unnest(pg_blocking_pids(pid)) FROM waits)
	SELECT pg_cancel_backend(dump) FROM waits WHERE pid = dump;"
OUTDATED=75 # service.OutdatedStatus
MIGRATED=76 # service.MigratedStatus
# Changes with whatever check_generated has found to be right.
GENERATORS="WITH generated AS (SELECT oid FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated = 's')
	SELECT oid, xmin::text FROM pg_proc WHERE proowner = 'app'::regrole AND pronamespace::regnamespace::text !~ '^pg_temp' AND EXISTS (
		SELECT FROM pg_depend WHERE objid IN (TABLE generated) AND refclassid = 'pg_proc'::regclass)
	UNION SELECT attrelid, a.xmin::text FROM pg_attribute a JOIN pg_class ON oid = attrelid WHERE attgenerated = 's' AND relpersistence <> 't'
	UNION SELECT mapcfg, xmin::text FROM pg_ts_config_map WHERE mapcfg >= 16384 UNION SELECT oid, xmin::text FROM pg_ts_dict WHERE oid >= 16384 ORDER BY 1, 2"

schemas_kept_names() {
	ask --command "$BEGIN READ WRITE; SET TRANSACTION SNAPSHOT '$snapshot'; SET lock_timeout = '2s'; SELECT tidewell_check_schemas()" &>/dev/null
}

# Prints the snapshot's lines of CATALOG_VERSIONS that begin with the pattern, and have changed since. What is newer than the snapshot alters no dump.
changed_since_snapshot() {
	local of_schema='/^2615|/'
	ask --command "SET jit = off; $CATALOG_VERSIONS" | cut -d'|' -f2- | sort >now &&
		sed -n "s/^$1|//p" versions | sort | comm -23 - now >changes || return
	if [ -n "$(sed -n "${of_schema}p" changes)" ] && schemas_kept_names; then sed "${of_schema}d" changes; else cat changes; fi
}

# Cancels the dump's wait if it is part of a deadlock, before PostgreSQL looks for one and may end the app's transaction.
watch_locks() {
	while [ -e locking ]; do echo "$GIVE_WAY" && sleep 0.02; done | ask --username="$1"
}

# Has a session, given by its input and output, begin in the given way and take all locks. One for which it had to give way goes first in the next round.
take_locks() {
	local at state
	echo '\set ON_ERROR_STOP off' >&"$1"
	for _ in {1..70}; do
		echo "$3;" >&"$1"
		for at in "${!locks[@]}"; do
			echo "${locks[at]} \echo :SQLSTATE" >&"$1"
			read -r state <&"$2" || return
			case $state in
			00000) continue ;;
			57014 | 40P01) ;;                    # a deadlock
			42P01 | 3F000) return "$OUTDATED" ;; # it is gone
			*) return 1 ;;
			esac
			locks=("${locks[at]}" "${locks[@]:0:at}" "${locks[@]:at+1}")
			echo 'ROLLBACK; DEALLOCATE ALL;' >&"$1"
			continue 2
		done
		echo '\set ON_ERROR_STOP on' >&"$1"
		return 0
	done
	return "$OUTDATED"
}

# Has the coprocess begin with a lock on every table and materialized view. If there is such a view, a scout takes all locks first, so that
# the snapshot is late enough. The coprocess then queues behind whoever waits for the scout. So the scout waits for the coprocess, and
# PostgreSQL ends that cycle by changing the queue's order.
begin_with_locks() {
	local locks orders answers
	ask --username="$1" --record-separator-zero --command "$LOCKS" >locks && mapfile -d '' locks <locks || return
	if ! grep -qz ^PREPARE locks; then
		take_locks "${COPROC[1]}" "${COPROC[0]}" "$BEGIN"
		return
	fi
	echo "SELECT pg_advisory_lock($HANDOVER);" >&"${COPROC[1]}"
	read -r _ <&"${COPROC[0]}" && rm -f orders answers && mkfifo orders answers || return
	PGAPPNAME=tidewell-dump ask --username="$1" <orders >answers &
	exec {orders}>orders {answers}<answers
	take_locks "$orders" "$answers" 'BEGIN ISOLATION LEVEL READ COMMITTED' || return
	echo "SET application_name = 'tidewell-scout'; SELECT pg_advisory_xact_lock($HANDOVER);" >&"$orders"
	exec {orders}>&-
	take_locks "${COPROC[1]}" "${COPROC[0]}" "$BEGIN; SET LOCAL application_name = 'tidewell-scout'" || return
	echo "SET application_name = 'tidewell-dump'; SELECT pg_advisory_unlock($HANDOVER);" >&"${COPROC[1]}"
	read -r _ <&"${COPROC[0]}"
}

# pg_dump's snapshot covers the rows that it selects. But names are looked up, and definitions and values printed, by the
# present catalog; and a table that is rewritten before pg_dump locks it looks empty. So the catalog must not have moved on.
# pg_dump writes nothing until it has its locks and all definitions, and up to then the dump can begin again.
# Given the port of a shared session, it locks the tables before the snapshot. In a session of its own, pg_dump would then queue behind whoever waits for those locks.
dump_as() (
	generators=$(ask --command "$GENERATORS") && (check_generated "$PGPORT") || exit
	touch locking
	trap 'rm -f locking' EXIT
	watch_locks "$1" &>/dev/null &
	coproc { PGAPPNAME=tidewell-dump ask --username="$1" --port="${2:-$PGPORT}"; }
	if [ -n "$2" ]; then begin_with_locks "$1" || exit; else echo "$BEGIN;" >&"${COPROC[1]}"; fi
	echo 'SELECT pg_export_snapshot();' >&"${COPROC[1]}"
	read -r snapshot <&"${COPROC[0]}" || exit
	if [ -n "$2" ]; then source=--port=$2; else source=--snapshot=$snapshot; fi
	status=0
	PGAPPNAME=tidewell-dump pg_dump --format=custom --no-owner --no-acl --username="$1" "$source" | {
		read -rN1 first || ! grep -qE 'canceling statement|deadlock detected' complaints || exit "$OUTDATED"
		rm locking
		ask --command "$BEGIN; SET TRANSACTION SNAPSHOT '$snapshot'; SET jit = off; $CATALOG_VERSIONS" >versions || exit
		comparisons=$(ask --command "$BEGIN; SET TRANSACTION SNAPSHOT '$snapshot'; SET jit = off; $COMPARISONS") || exit
		orders=$(ask --command "$BEGIN; SET TRANSACTION SNAPSHOT '$snapshot'; SET jit = off; $COLUMN_ORDERS") || exit
		items=[]
		[ -z "$3" ] || items=$(inventory "$snapshot") || items=
		changed=$(changed_since_snapshot .) && now=$(ask --command "$GENERATORS") || exit
		[[ -z $changed && $now = "$generators" ]] || exit "$OUTDATED"
		[ -n "$items" ] || exit
		printf '{"Comparisons": %s, "ColumnOrders": %s, "Inventory": %s}\n%s' "$comparisons" "$orders" "$items" "$first" && cat
	} || status=$?
	[ "$status" != "$OUTDATED" ] && changed=$(changed_since_snapshot t) || exit $((status ? status : 1))
	[ -z "$changed" ] || exit "$MIGRATED"
	exit "$status"
)

# Prints the snapshot's COMPARISONS and COLUMN_ORDERS on one line, for another version with its INVENTORY, and then the dump. A later version's pg_dump may write what this server cannot read.
# The arguments are the attempts, the major version that the dump is for if that is another, and the port of a shared session.
dump() {
	local version major role status
	choose_role
	version=$(ask --command 'SHOW server_version_num')
	role=$(ask --command "SELECT coalesce(to_regrole('backup')::text, 'app')")
	major=${2:-$((version / 10000))}
	pg_dump --version | grep -q ") $major[^0-9]" || PATH=/usr/lib/postgresql/$major/bin:$PATH
	for _ in $(seq "$1"); do
		status=0
		dump_as "$role" "${3:-}" "${2:-}" 2>complaints || status=$?
		if [ "$status" != "$OUTDATED" ]; then
			uniq complaints >&2
			return "$status"
		fi
	done
	uniq complaints >&2
	return "$OUTDATED"
}

# Prints what no dump holds.
note_omissions() {
	choose_role
	ask <<-'SQL'
		SELECT format('The dump has no grants, so a restore undoes each GRANT or REVOKE, as on %s.', min(name)) FROM (
			SELECT relname, relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner), relowner FROM pg_class
			UNION ALL SELECT proname, proacl, acldefault('f', proowner), proowner FROM pg_proc
			UNION ALL SELECT nspname, nspacl, acldefault('n', nspowner), nspowner FROM pg_namespace WHERE nspname <> 'public'
			UNION ALL SELECT relname, attacl, '{}', relowner FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE attacl IS NOT NULL AND NOT attisdropped) own (name, given, usual, owner)
		WHERE owner = 'app'::regrole AND NOT (given @> usual AND usual @> given) HAVING count(*) > 0;
		SELECT 'The dump has no grants, so a restore undoes each ALTER DEFAULT PRIVILEGES.' FROM pg_default_acl WHERE defaclrole = 'app'::regrole LIMIT 1;
		SELECT format('The dump lacks %s and its rows, as it was added to the extension %I: take it out with ALTER EXTENSION ... DROP.', c.oid::regclass, extname)
		FROM pg_class c JOIN pg_depend ON (classid, objid, deptype) = (c.tableoid, c.oid, 'e') JOIN pg_extension e ON e.oid = refobjid
		WHERE relowner = 'app'::regrole AND relkind IN ('r', 'p', 'm', 'S') AND c.oid <> ALL (coalesce(extconfig, '{}')) ORDER BY 1;
	SQL
}

# Prints INVENTORY as a list on one line, of the snapshot if one is given. It leaves out the rows of a table for which
# another session waits, since that one waits for the dump's locks. Only a trial meets such a session.
inventory() {
	printf '%s\n' "$BEGIN;" "${1:+SET TRANSACTION SNAPSHOT '$1';}" '\set ON_ERROR_STOP off' '\set ON_ERROR_ROLLBACK on' '\set VERBOSITY terse' "$INVENTORY" |
		ask 2>failures | paste --serial --delimiters=, | sed 's/.*/[&]/' || { cat failures >&2 && return 1; }
	! grep -E '(ERROR|FATAL): ' failures | grep -v 'due to lock timeout' >&2
}

take_inventory() {
	PGPORT=$1
	choose_role
	inventory
}

# Prints what another version may read otherwise, although it gets the same values.
note_stored_words() {
	choose_role
	ask <<-'SQL'
		SELECT format('The words in %s.%I were stemmed by this version, and a later one''s searches can miss some: compute them again afterwards.', attrelid::regclass, attname)
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
		WHERE relowner = 'app'::regrole AND relkind IN ('r', 'p') AND NOT relispartition AND relpersistence <> 't' AND NOT attisdropped
			AND attgenerated = '' AND atttypid = ANY ('{tsvector,tsquery}'::regtype[]) ORDER BY 1
	SQL
}

next_transaction() {
	choose_role
	ask --command 'SELECT pg_snapshot_xmax(pg_current_snapshot())' --port="${1:-$PGPORT}"
}

cluster_bytes() { ask --port="$1" --command 'SELECT sum(pg_database_size(oid)) FROM pg_database'; }

# Prints the app's ALTER ROLE and ALTER DATABASE settings, as a list of pgdump.Setting.
settings() {
	choose_role
	ask <<-'SQL'
		SELECT coalesce(json_agg(json_build_object('Name', option_name, 'Value', option_value,
			'Scope', CASE WHEN setrole = 0 THEN 0 WHEN setdatabase = 0 THEN 1 ELSE 2 END)), '[]')
		FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setrole IN (0, 'app'::regrole)
	SQL
}

# Is settings, also if the database is closed or full. It fails if one of them may be what turns the app away.
settings_to_keep() {
	local refusal
	refusal=$(psql --no-psqlrc --command= 2>&1) || case $refusal in
	*'for database'*) PGDATABASE=template1 ;;
	*'too many'* | *'connection slots'*) ;;
	*) echo "$refusal" >&2 && exit 1 ;;
	esac
	settings
}

# A dump has no values of generated columns, so a load computes them again. That gives others if one of the app's
# functions is wrongly declared immutable, or if its type, its text search or a setting has changed.
# This runs with the app's settings, on the port that is given, and as the app unless that has hidden rows from itself.
check_generated() {
	local changed
	PGPORT=$1
	choose_role
	changed=$(PGOPTIONS="$NO_TIMEOUTS -c role=app" psql --no-psqlrc --quiet --tuples-only --no-align 2>remarks <<-'SQL'
		SELECT count(set_config(option_name, option_value, false)) FROM (SELECT * FROM pg_db_role_setting WHERE setrole = 'app'::regrole ORDER BY setdatabase) own,
			pg_options_to_table(setconfig) WHERE option_name !~ 'timeout$|^client_encoding$' \gset
		\set ON_ERROR_STOP on
		SELECT set_config('search_path', replace(current_setting('search_path'), '"$user"', 'app'), false) AS path \gset
		SELECT 'SET ROLE ' || CASE WHEN relforcerowsecurity OR NOT has_table_privilege(c.oid, 'SELECT')
				THEN 'NONE; SET row_security = off' ELSE 'app; SET row_security = on' END,
			format('SELECT %L FROM ONLY %s WHERE %I::text IS DISTINCT FROM (%s)::%s::text COLLATE "C" LIMIT 1',
			relname || '.' || attname, adrelid::regclass, attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
		FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) JOIN pg_class c ON c.oid = adrelid
		WHERE attgenerated = 's' AND relkind = 'r' AND relpersistence <> 't'
		\gexec
	SQL
	) || { cat remarks >&2; if grep -q 'does not exist' remarks; then exit "$OUTDATED"; else exit 1; fi; } # a migration may have dropped it
	if [ -n "$changed" ]; then
		echo "a restore would compute other values for $changed, whose function is not immutable, or whose type, text search or settings have changed: update its rows, or keep the values with ALTER TABLE ... ALTER COLUMN ... DROP EXPRESSION" >&2
		exit 1
	fi
}

# A load gathers no statistics, and the planner would do without until autovacuum comes. Prints the tables for which that fails.
analyze() {
	PGPORT=$1
	choose_role
	ask <<-'SQL'
		SET default_transaction_read_only = off; SET client_min_messages = error;
		CREATE FUNCTION pg_temp.refusal_of(relation regclass) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE 'ANALYZE ' || relation;
		EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR plpgsql_error THEN
			RETURN NEXT format('ANALYZE and REINDEX would fail on %s: %s. A function in an index needs ALTER FUNCTION ... SET search_path.', relation, SQLERRM);
		END $$;
		SELECT format('SELECT pg_temp.refusal_of(%s)', oid) FROM pg_class WHERE relkind IN ('r', 'p', 'm') AND NOT relispartition
		\gexec
		DISCARD TEMP
	SQL
}

# These have the app's volume.

# The first argument is the major version of the server that is filled. An earlier pg_restore cannot read that version's archives.
archive_to_sql() {
	if [[ $(pg_dump --version) =~ \)\ ([0-9]+) ]] && ((BASH_REMATCH[1] < $1)); then PATH=/usr/lib/postgresql/$1/bin:$PATH; fi
	pg_restore --create --no-owner --no-tablespaces --file=- "${@:2}"
}

# The tar format is the directory format, packed.
tar_to_sql() {
	local contents
	stage dump
	contents=$(find "$STAGING/dump" -name toc.dat -printf '%h\n')
	if [ ! -d "$contents" ]; then
		echo "this tar archive is not one dump: unpack it, and give the file or folder to restore" >&2
		exit 1
	fi
	archive_to_sql "$1" --format=directory "$contents"
}

remove() {
	[ ! -e "$1" ] || chmod -R u+rwX "$1"
	rm -rf "$1"
}

# Runs a command that adds a name to /data or removes one, also if the app has made that read-only.
with_writable_data() {
	local status=0
	[ ! -w /data ] || { "$@"; return; }
	chmod u+w /data
	"$@" || status=$?
	chmod u-w /data
	return "$status"
}

stage() {
	remove "$STAGING/$1"
	with_writable_data mkdir -p "$STAGING/$1"
	chmod --reference=/data "$STAGING/$1" # unless the archive has a mode for it
	chmod u+rwx "$STAGING/$1"
	tar --directory="$STAGING/$1" --extract --preserve-permissions --delay-directory-restore --block-number --file=- >ending
	chmod u+rwx "$STAGING/$1"
}

staged_digest() { (cd "$STAGING/data" && { find . -printf '%p %y %m %s %T@\0' 2>/dev/null || true; }) | md5sum; }

# tar takes an archive for whole that is cut between two files, or has zeros in place of its rest. A whole one,
# of the length that is given, ends with two blocks of zeros and up to 20 of padding.
stage_data() {
	stage data
	if ! [[ $(<ending) =~ ^block\ ([0-9]+):\ \*\*\ Block\ of\ NULs ]] || (($1 / 512 - BASH_REMATCH[1] > 22)); then
		echo "data.tar is not a whole tar archive" >&2
		exit 1
	fi
	# Nothing lists the staging folder, but the app can reach it by name.
	staged_digest >"$STAGING/digest"
}

# A folder can move only while it is writable. What is in the way gets a numbered name.
move_all() {
	local name locked
	mapfile -d '' locked < <(find "$1" -mindepth 1 -maxdepth 1 -type d ! -writable -printf '%f\0')
	for name in "${locked[@]}"; do chmod u+w "$1/$name"; done
	find "$1" -mindepth 1 -maxdepth 1 ! -name "${STAGING##*/}" -exec mv --backup=numbered --target-directory="$2" {} +
	for name in "${locked[@]}"; do chmod u-w "$2/$name"; done
}

# Ties the staged files to the restore that is named. They are due once its cluster is committed.
pledge_data() {
	if [ "$(staged_digest)" != "$(<"$STAGING/digest")" ]; then
		echo "the app or a command has changed the files in $STAGING, which is the platform's" >&2
		exit 1
	fi
	mkdir -p "$STAGING/old"
	ln --symbolic "$1" "$STAGING/pledge"
}

pledged_restore() { [ ! -L "$STAGING/pledge" ] || readlink "$STAGING/pledge"; }

put_data_aside() {
	chmod u+rwx /data
	if [ -d "$STAGING/data" ]; then
		mkdir -p "$STAGING/old"
		move_all /data "$STAGING/old"
		mv "$STAGING/data" "$STAGING/new"
	fi
}

# Goes on wherever it was interrupted.
swap_data() {
	put_data_aside
	move_all "$STAGING/new" /data
	chmod --reference="$STAGING/new" /data
	rm "$STAGING/pledge"
}

drop_dump() { remove "$STAGING/dump"; }

drop_staging() { with_writable_data remove "$STAGING"; }

# These have the database's volume. The next boot acts on what they leave.

# Prints the system identifier, which is the first field.
name_cluster() { od --address-radix=n --format=x8 --read-bytes=8 /data/pg/global/pg_control; }

major_version() { cat /data/pg/PG_VERSION; }

prepare_dump() {
	echo "max_locks_per_transaction = $1" >>/data/pg/postgresql.auto.conf
	touch /data/pg/add_backup_role
}

# The app keeps the 97 connections that it had. The three that are reserved are of no use, since nobody is a superuser.
reserve_connections() {
	echo "max_connections = 108" >>/data/pg/postgresql.auto.conf
	touch /data/pg/add_backup_role /data/pg/limit_app_role
}

# The first argument is the new cluster's major version, and the others are for pg_resetwal.
skip_transactions() { PATH=/usr/lib/postgresql/$1/bin:$PATH pg_resetwal "${@:2}" /data/restoring; }

commit_cluster() {
	touch "/data/restoring/restore.$1"
	mv --no-target-directory /data/restoring /data/restored
}

# Prints something if the named restore has committed. A boot may be renaming its cluster, so the order matters.
find_commit() { if [ -e "/data/restored/restore.$1" ] || [ -e "/data/pg/restore.$1" ]; then echo found; fi; }

drop_cluster() { rm -rf /data/restoring /data/new /data/dropped; }

"$@"
