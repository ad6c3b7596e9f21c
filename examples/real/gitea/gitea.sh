# Runs Gitea with its files in /data. It trusts the X-WEBAUTH-USER header, so it is for benchmarks only.
cat >/tmp/app.ini <<END
WORK_PATH = /data
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = ${PORT:-3000}
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = postgres
HOST = 127.0.0.1:5432
NAME = app
USER = app
[security]
INSTALL_LOCK = true
[service]
ENABLE_REVERSE_PROXY_AUTHENTICATION = true
ENABLE_REVERSE_PROXY_AUTHENTICATION_API = true
ENABLE_REVERSE_PROXY_AUTO_REGISTRATION = true
[cron.update_checker]
ENABLED = false
END
USER=app exec /app/gitea --config /tmp/app.ini "$@"
