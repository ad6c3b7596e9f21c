# The steps of a backup and of a restore. The arguments name one, and are passed to it.
set -euo pipefail

ask() {
	PGOPTIONS='-c statement_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0 -c search_path=pg_catalog' PGCLIENTENCODING=UTF8 \
		psql --no-psqlrc --quiet --tuples-only --no-align --set=ON_ERROR_STOP=1 "$@"
}

# These reach the app's database through its port.

# Prints the argument for prepare_dump, if pg_dump would fail without it: it locks every relation at once, and must read every row.
dump_needs() {
	ask --command "SELECT count(*) / 50 + current_setting('max_locks_per_transaction')::int FROM pg_class WHERE relkind IN ('r', 'p', 'S', 'v', 'm')
		HAVING count(*) > 100 * current_setting('max_locks_per_transaction')::int
			OR bool_or(relforcerowsecurity OR relkind IN ('r', 'S') AND oid >= 16384 AND NOT has_table_privilege(oid, 'SELECT')) AND to_regrole('backup') IS NULL"
}

# A line changes when a table is altered, truncated or rewritten, or when a name that a dump uses does.
VERSIONS="WITH kept AS (SELECT oid, xmin, 0 FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384)
	TABLE kept UNION ALL SELECT attrelid, xmin, attnum FROM pg_attribute WHERE attrelid IN (SELECT oid FROM kept)
	UNION ALL SELECT oid, xmin, 0 FROM pg_namespace WHERE nspname !~ '^pg_' UNION ALL SELECT oid, xmin, 0 FROM pg_enum"
BEGIN='BEGIN ISOLATION LEVEL REPEATABLE READ'
OUTDATED=75

# pg_dump takes its locks after its snapshot, to which a table that is rewritten in between looks empty.
# It writes nothing until it has them all. So its output passes only if the snapshot's tables are still the same then.
dump_as() (
	coproc ask
	echo "$BEGIN; SELECT pg_export_snapshot();" >&"${COPROC[1]}"
	read -r snapshot <&"${COPROC[0]}" || exit
	pg_dump --format=custom --no-owner --no-acl --username="$1" --snapshot="$snapshot" | {
		read -rN1 first
		ask --command "$VERSIONS" | sort -u >now || exit
		ask --command "$BEGIN; SET TRANSACTION SNAPSHOT '$snapshot'; $VERSIONS" | sort -u | comm -23 - now >gone || exit
		[ ! -s gone ] || exit "$OUTDATED"
		printf %s "$first" && cat
	}
)

# A later version's pg_dump may write what this server cannot read.
dump() {
	local version role status
	version=$(ask --command 'SHOW server_version_num')
	role=$(ask --command "SELECT coalesce(to_regrole('backup')::text, 'app')")
	pg_dump --version | grep -q ") $((version / 10000))[^0-9]" || PATH=/usr/lib/postgresql/$((version / 10000))/bin:$PATH
	for _ in $(seq "$1"); do
		status=0
		dump_as "$role" 2>complaints || status=$?
		if [ "$status" != "$OUTDATED" ]; then
			cat complaints >&2
			return "$status"
		fi
	done
	echo "a table was altered or truncated just as the dump began, $1 times in a row: try again when that has ended" >&2
	return 1
}

# Prints SQL for each of the app's ALTER ROLE and ALTER DATABASE settings, and a zero byte.
settings() {
	ask --record-separator-zero <<-'SQL'
		SELECT format('SELECT pg_catalog.set_config(%L, %L, true); ALTER %s SET %I FROM CURRENT', option_name, option_value,
			CASE WHEN setrole = 0 THEN 'DATABASE app' WHEN setdatabase = 0 THEN 'ROLE app' ELSE 'ROLE app IN DATABASE app' END, option_name)
		FROM pg_db_role_setting, pg_options_to_table(setconfig)
	SQL
}

# These have the app's volume.

archive_to_sql() { pg_restore --create --no-owner --no-acl --no-tablespaces --file=- "$@"; }

# The tar format is the directory format, packed.
tar_to_sql() {
	local contents
	stage dump
	contents=$(find "$STAGING/dump" -name toc.dat -printf '%h\n')
	if [ ! -d "$contents" ]; then
		echo "this tar archive is not one dump: unpack it, and give the file or folder to restore" >&2
		exit 1
	fi
	archive_to_sql --format=directory "$contents"
}

remove() {
	[ ! -e "$1" ] || chmod -R u+rwX "$1"
	rm -rf "$1"
}

stage() {
	remove "$STAGING/$1"
	mkdir -p "$STAGING/$1"
	tar --directory="$STAGING/$1" --extract --preserve-permissions --delay-directory-restore --file=-
	chmod u+rwx "$STAGING/$1"
}

staged_digest() { (cd "$STAGING/data" && { find . -printf '%p %y %m %s %T@\0' 2>/dev/null || true; }) | md5sum; }

# Nothing lists the staging folder, but the app can reach it by name.
stage_data() {
	stage data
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
	ln --symbolic "$1" "$STAGING/pledge"
}

pledged_restore() { [ ! -L "$STAGING/pledge" ] || readlink "$STAGING/pledge"; }

# Goes on wherever it was interrupted.
swap_data() {
	if [ -d "$STAGING/data" ]; then
		mkdir -p "$STAGING/old"
		move_all /data "$STAGING/old"
		mv "$STAGING/data" "$STAGING/new"
	fi
	move_all "$STAGING/new" /data
	rm "$STAGING/pledge"
}

drop_dump() { remove "$STAGING/dump"; }

drop_staging() { remove "$STAGING"; }

# These have the database's volume. The next boot acts on what they leave.

# Prints the system identifier, which is the first field.
name_cluster() { od --address-radix=n --format=x8 --read-bytes=8 /data/pg/global/pg_control; }

prepare_dump() {
	echo "max_locks_per_transaction = $1" >>/data/pg/postgresql.auto.conf
	touch /data/pg/add_backup_role
}

commit_cluster() {
	touch "/data/restoring/restore.$1"
	mv --no-target-directory /data/restoring /data/restored
}

# Prints something if the named restore has committed. A boot may be renaming its cluster, so the order matters.
find_commit() { if [ -e "/data/restored/restore.$1" ] || [ -e "/data/pg/restore.$1" ]; then echo found; fi; }

drop_cluster() { rm -rf /data/restoring /data/new; }

"$@"
