# The steps of a backup and of a restore. The arguments name one, and are passed to it.
set -euo pipefail

ask() { PGOPTIONS='-c statement_timeout=0 -c search_path=pg_catalog' psql --no-psqlrc --quiet --tuples-only --no-align "$@"; }

# These reach the app's database through its port.

# Prints the argument for prepare_dump, if pg_dump would fail without it: it locks every relation at once, and must read every row.
dump_needs() {
	ask --command "SELECT count(*) / 50 + current_setting('max_locks_per_transaction')::int FROM pg_class WHERE relkind IN ('r', 'p', 'S', 'v', 'm')
		HAVING count(*) > 100 * current_setting('max_locks_per_transaction')::int
			OR bool_or(relforcerowsecurity OR relkind IN ('r', 'S') AND oid >= 16384 AND NOT has_table_privilege(oid, 'SELECT')) AND to_regrole('backup') IS NULL"
}

# A later version's pg_dump may write what this server cannot read.
dump() {
	local version role
	version=$(ask --command 'SHOW server_version_num')
	role=$(ask --command "SELECT coalesce(to_regrole('backup')::text, 'app')")
	pg_dump --version | grep -q ") $((version / 10000))[^0-9]" || PATH=/usr/lib/postgresql/$((version / 10000))/bin:$PATH
	pg_dump --format=custom --no-owner --no-acl --username="$role"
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

# A folder can move only while it is writable.
move_all() {
	local name locked
	mapfile -d '' locked < <(find "$1" -mindepth 1 -maxdepth 1 -type d ! -writable -printf '%f\0')
	for name in "${locked[@]}"; do chmod u+w "$1/$name"; done
	find "$1" -mindepth 1 -maxdepth 1 ! -name "${STAGING##*/}" -exec mv --target-directory="$2" {} +
	for name in "${locked[@]}"; do chmod u-w "$2/$name"; done
}

# Ties the staged files to the restore that is named. They are due once its cluster is committed.
pledge_data() { ln --symbolic "$1" "$STAGING/pledge"; }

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
