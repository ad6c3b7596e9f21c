export LD_LIBRARY_PATH=/app/usr/lib/x86_64-linux-gnu MW_CONFIG_FILE=/data/LocalSettings.php
ini="-n -d extension_dir=/app/usr/lib/php/20220829 -d zend_extension=opcache -d date.timezone=UTC"
for e in pgsql intl mbstring xml dom xmlreader ctype iconv fileinfo tokenizer apcu; do ini="$ini -d extension=$e"; done
root=/app/usr/share/mediawiki
if [ "$1" = install ]; then
	usr/bin/php8.2 $ini $root/maintenance/install.php --dbtype postgres --dbserver 127.0.0.1 --dbname app --dbuser app --dbpass x \
		--confpath /data --scriptpath "" --server http://localhost --skins Vector --pass a-long-password Wiki Admin || exit
	echo '$wgMainCacheType = CACHE_ACCEL; $wgRateLimits = []; $wgPingback = false; $wgCacheDirectory = "/data/cache";' >>$MW_CONFIG_FILE
	exit
fi
cat >/tmp/fpm.conf <<END
error_log = /tmp/fpm.log
[www]
listen = /tmp/fpm.sock
clear_env = no
pm = dynamic
pm.max_children = 5
pm.start_servers = 2
pm.min_spare_servers = 1
pm.max_spare_servers = 3
END
cat >/tmp/nginx.conf <<END
daemon off; pid /tmp/nginx.pid; events {}
http { access_log off;
client_body_temp_path /tmp/b; proxy_temp_path /tmp/p; fastcgi_temp_path /tmp/f; uwsgi_temp_path /tmp/u; scgi_temp_path /tmp/s;
server { listen $PORT; root $root; location = / { return 200; }
location ~ \.php { include /app/etc/nginx/fastcgi.conf; fastcgi_pass unix:/tmp/fpm.sock; } } }
END
usr/sbin/php-fpm8.2 $ini -F -y /tmp/fpm.conf &
until [ -S /tmp/fpm.sock ]; do sleep 0.01; done
exec usr/sbin/nginx -e stderr -c /tmp/nginx.conf
