set -e
cat /proc/sys/kernel/random/uuid > /tmp/boot
sed "s/PORT/$PORT/" nginx.conf > /tmp/nginx.conf
/usr/sbin/php-fpm[0-9]* --fpm-config fpm.conf
exec nginx -e stderr -c /tmp/nginx.conf
