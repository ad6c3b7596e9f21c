# Boots PostgreSQL on the volume, in its sandbox. The arguments are the server's.
set -eu
cd /data

# The cluster is made aside and renamed once it is on disk, so a crash half-way
# leaves nothing that could be taken for a database.
if [ ! -d pg ]; then
	rm -rf new
	initdb --pgdata=new --no-sync --username=postgres --auth=reject \
		--encoding=UTF8 --locale=C.UTF-8 --wal-segsize=4 >/dev/null
	# Nobody can log in as the superuser.
	echo 'host all app 127.0.0.0/8 trust' >new/pg_hba.conf
	single() { postgres --single -F -D new -c exit_on_error=on -c log_checkpoints=off "$1" >/dev/null; }
	single template1 <<-'SQL'
		CREATE ROLE app LOGIN IN ROLE pg_checkpoint
		ALTER DATABASE postgres RENAME TO app
		ALTER DATABASE app OWNER TO app
		COMMENT ON DATABASE app IS NULL
	SQL
	# Only a superuser can install what pg_amcheck needs. Made in single-user mode,
	# it counts as built in and stays out of dumps.
	single app <<-'SQL'
		CREATE EXTENSION amcheck SCHEMA pg_catalog
		GRANT EXECUTE ON FUNCTION verify_heapam, bt_index_check(regclass, boolean), bt_index_parent_check(regclass, boolean, boolean) TO app
	SQL
	initdb --pgdata=new --sync-only >/dev/null
	mv new pg
fi
sync .

# Only its own major version can read a cluster, and a newer one may have been installed since.
read -r major <pg/PG_VERSION
if ! postgres --version | grep -q ") $major[^0-9]"; then
	PATH=/usr/lib/postgresql/$major/bin
	if [ ! -x "$PATH/postgres" ]; then
		echo "this database needs PostgreSQL $major, which this node lacks: install postgresql-$major" >&2
		exit 1
	fi
	PATH=$PATH:/usr/bin:/bin
fi

# No other server can be running, and a crash may have left this file empty.
rm -f pg/postmaster.pid
exec postgres -D /data/pg "$@"
