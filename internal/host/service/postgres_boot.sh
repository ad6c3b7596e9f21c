# Boots PostgreSQL on the volume, in its sandbox. The arguments are the server's.
# $CLUSTER is pg, the app's database, or restoring, which a restore fills beside it.
# Or it is prepared: the node's empty one, which a first boot finds at /app/pg.
set -eu
cd /data

if [ "$CLUSTER" = restoring ]; then
	rm -rf restoring
else
	# An upgrade's copy would lack what this server takes. This rename and the one that commits exclude each other.
	if [ -d restoring ] && ! "$MAY_BE_RESTORING"; then
		rm -rf dropped
		mv -T restoring dropped || [ ! -d restoring ]
	fi
	# A restore commits by giving its cluster this name.
	if [ -d restored ]; then
		[ ! -d pg ] || mv pg replaced
		mv restored pg
		sync .
	fi
	[ ! -d replaced ] || rm -rf replaced
	[ ! -d dropped ] || rm -rf dropped || true # its server may still be writing; the next boot goes on
	if [ -d new ]; then "$MAY_BE_RESTORING" || rm -rf new; fi
fi

# Only its own major version can read a cluster, and a newer one may have been installed since.
# A trial and an upgrade are told the version, and so is a first boot.
major=${MAJOR:-}
[ -n "$major" ] || [ ! -s pg/PG_VERSION ] || read -r major <pg/PG_VERSION
major=${major:-${NEW_MAJOR:-}}
if [ -n "$major" ] && ! postgres --version | grep -q ") $major[^0-9]"; then
	PATH=/usr/lib/postgresql/$major/bin
	if [ ! -x "$PATH/postgres" ]; then
		echo "this database needs PostgreSQL $major, which this node lacks: install postgresql-$major" >&2
		exit 1
	fi
	PATH=$PATH:/usr/bin:/bin
fi

single() { postgres --single -c exit_on_error=on -c log_checkpoints=off -c default_transaction_read_only=off -D "$@" >/dev/null; }

# A backup reads every row, also where the app has forced row security on itself.
backup_role="DO 'BEGIN IF to_regrole(''backup'') IS NULL THEN CREATE ROLE backup LOGIN BYPASSRLS IN ROLE app, pg_read_all_data; END IF; END'"
backup_login='host app backup 127.0.0.0/8 trust'
# The other connections are for that role, so that a backup or a flush gets in beside a full pool.
limit_app_role='ALTER ROLE app CONNECTION LIMIT 97'

# Under an old snapshot this function fails if a schema has since been renamed, even there and back, but not after a grant:
# only the name is a key. No role may lock those rows itself, since it could then change them.
add_schema_check() {
	single "$@" -j app <<-'SQL' && touch "$1/has_schema_check"
		CREATE OR REPLACE FUNCTION pg_catalog.tidewell_check_schemas() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
		AS $$ SELECT FROM pg_namespace WHERE nspname !~ '^pg_(temp|toast)' FOR KEY SHARE $$
	SQL
}

# With wal_level=minimal a sequence may have handed out log_cnt more numbers than a recovery brings back.
# That is one whose page the WAL has whole. The newest others may have lost numbers in an earlier release's recovery.
# This reads no table, so none of the app's code runs as the superuser. Each commit frees a lock.
skip_unlogged_numbers() {
	single "$@" -j app <<-'SQL'
		SET search_path = pg_catalog, pg_temp;

		SET synchronous_commit = off;

		DO $$ DECLARE s record; logged text := pg_read_file('skip_unlogged_numbers');
		BEGIN
			FOR s IN SELECT * FROM (
				SELECT seqrelid::regclass AS name, seqincrement, relfilenode, rank() OVER (ORDER BY relfilenode DESC) AS age
				FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence = 'p') sequences
				WHERE age <= 1000 OR logged ~ 'unknown' OR relfilenode::text IN (SELECT string_to_table(logged, E'\n'))
			LOOP
				EXECUTE format('SELECT setval($1, (last_value + log_cnt * $2)::int8) FROM %s WHERE log_cnt > 0', s.name) USING s.name, s.seqincrement::numeric;
				COMMIT;
			END LOOP;
		END $$;
	SQL
}

# Prints the numbers of the files whose first pages the WAL has whole since a position. pg_waldump always ends with an error, at the log's end.
list_logged_files() {
	pg_waldump --path="$CLUSTER/pg_wal" --start="$1" --rmgr=XLOG 2>/dev/null | grep -oE 'CHECKPOINT|/[0-9]+ blk 0\b' | sort -u |
		sed 's|/||; s| blk 0||' | { files=$(cat) && case $files in *CHECKPOINT*) echo "$files" ;; *) echo unknown ;; esac; }
}

make_cluster() {
	initdb --pgdata=new --no-sync --username=postgres --auth=reject \
		--encoding=UTF8 --locale=C.UTF-8 --wal-segsize=4 >/dev/null
	# Nobody can log in as the superuser.
	printf '%s\n' 'host all app 127.0.0.0/8 trust' "$backup_login" >new/pg_hba.conf
	echo "max_connections = 108" >>new/postgresql.auto.conf
	single new -F template1 <<-SQL
		CREATE ROLE app LOGIN IN ROLE pg_checkpoint
		$backup_role
		$limit_app_role
		ALTER DATABASE postgres RENAME TO app
		ALTER DATABASE app OWNER TO app
		COMMENT ON DATABASE app IS NULL
	SQL
	# Only a superuser can install what pg_amcheck needs. Made in single-user mode,
	# it counts as built in and stays out of dumps.
	single new -F app <<-'SQL'
		CREATE EXTENSION amcheck SCHEMA pg_catalog
		GRANT EXECUTE ON FUNCTION verify_heapam, bt_index_check(regclass, boolean), bt_index_parent_check(regclass, boolean, boolean) TO app
	SQL
	# An extension's objects are the superuser's, but a dump holds the rows of its configuration tables, such as PostGIS's
	# spatial_ref_sys, and the app loads it. As parts of amcheck, these two stay out of dumps too.
	single new -F -j app <<-'SQL'
		CREATE FUNCTION pg_catalog.tidewell_grant_extension() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
		DECLARE name text;
		BEGIN
			FOR name IN SELECT c.oid::regclass FROM pg_extension, pg_class c WHERE c.oid = ANY (extconfig) AND relowner = 'postgres'::regrole AND relkind <> 'S' LOOP
				EXECUTE 'GRANT SELECT, INSERT, UPDATE, DELETE ON ' || name || ' TO app';
			END LOOP;
			FOR name IN SELECT c.oid::regclass FROM pg_extension, pg_class c WHERE c.oid = ANY (extconfig) AND relowner = 'postgres'::regrole AND relkind = 'S' LOOP
				EXECUTE 'GRANT ALL ON SEQUENCE ' || name || ' TO app';
			END LOOP;
			FOR name IN SELECT oid::regprocedure FROM pg_proc WHERE proname = 'pg_stat_statements_reset' AND proowner = 'postgres'::regrole LOOP
				EXECUTE 'GRANT EXECUTE ON FUNCTION ' || name || ' TO app';
			END LOOP;
		END $$;
		CREATE EVENT TRIGGER tidewell_grant_extension ON ddl_command_end WHEN TAG IN ('CREATE EXTENSION', 'ALTER EXTENSION') EXECUTE FUNCTION tidewell_grant_extension();
		ALTER EXTENSION amcheck ADD FUNCTION tidewell_grant_extension;
		ALTER EXTENSION amcheck ADD EVENT TRIGGER tidewell_grant_extension;
	SQL
	add_schema_check new -F
}

# The copy gets a system identifier of its own, the first field of pg_control. Then
# pg_resetwal mends that file's checksum, and begins a WAL that bears the identifier.
copy_cluster() (
	umask 077
	cp -R /app/pg new
	dd if=/dev/urandom of=new/global/pg_control bs=7 count=1 conv=notrunc status=none
	output=$(pg_resetwal --force new 2>&1) || { echo "$output" >&2; exit 1; }
)

if [ "$CLUSTER" = prepared ]; then
	make_cluster
	rm new/pg_wal/0*
	chmod -R a+rX new
	exec mv new pg
fi

# The cluster is made aside and renamed once it is on disk, so a crash half-way
# leaves nothing that could be taken for a database.
if [ ! -d "$CLUSTER" ]; then
	rm -rf new
	if [ -d /app/pg ] && grep -qx "${major:-.*}" /app/pg/PG_VERSION; then copy_cluster; else make_cluster; fi
	sync
	mv new "$CLUSTER"
fi
sync .

# No other server can be running, and a crash may have left this file empty.
rm -f "$CLUSTER/postmaster.pid"

# The recovery overwrites the control file, so another remembers that this is due.
control=$(LC_ALL=C pg_controldata "$CLUSTER")
if echo "$control" | grep -q '^wal_level.* minimal$' && ! echo "$control" | grep -q 'state: *shut down$'; then
	list_logged_files "$(echo "$control" | sed -n 's/.*REDO location: *//p')" >>"$CLUSTER/skip_unlogged_numbers"
	sync "$CLUSTER/skip_unlogged_numbers" "$CLUSTER"
fi
if [ -e "$CLUSTER/skip_unlogged_numbers" ]; then
	skip_unlogged_numbers "$CLUSTER" "$@"
	rm "$CLUSTER/skip_unlogged_numbers"
fi

# A backup asks for this, if the cluster is older than the role. The app can change nothing in template1.
if [ -e "$CLUSTER/add_backup_role" ]; then
	rm "$CLUSTER/add_backup_role"
	grep -qxF "$backup_login" "$CLUSTER/pg_hba.conf" || echo "$backup_login" >>"$CLUSTER/pg_hba.conf"
	echo "$backup_role" | single "$CLUSTER" template1
fi
if [ -e "$CLUSTER/limit_app_role" ]; then
	rm "$CLUSTER/limit_app_role"
	echo "$limit_app_role" | single "$CLUSTER" template1
fi
# An older cluster can do without it until a boot that has no recovery to do.
if [ ! -e "$CLUSTER/has_schema_check" ] && LC_ALL=C pg_controldata "$CLUSTER" | grep -q 'state: *shut down$'; then
	add_schema_check "$CLUSTER" || true
fi
exec postgres -D "/data/$CLUSTER" "$@"
