#!/bin/bash
# Fills the current folder with the three apps, from npm and Debian 12.
here=$(dirname "$0"); cp -r $here/{parse,wiki,tryton} .
(cd parse; echo '{"name":"parse","private":true}' >package.json; npm i --ignore-scripts --omit=optional parse-server@8)
unpack() { d=$1; shift; mkdir debs; (cd debs; apt-get download $(apt-get -s install --no-install-recommends "$@" | awk '/^Inst/{print $2}'); for f in *.deb; do dpkg -x $f ../$d; done); rm -r debs; }
unpack wiki mediawiki php-cli php-fpm php-pgsql php-intl php-apcu nginx-light
unpack tryton tryton-server tryton-modules-party tryton-modules-product python3-psycopg2 gunicorn
find wiki tryton -type l -lname '/*' | while read l; do t=$(readlink $l); [ -e ${l%%/*}$t ] && ln -sfn /app$t $l; done
rm -rf wiki/usr/share/doc wiki/usr/share/mediawiki/extensions-core/*; /usr/bin/python3 -m compileall -q tryton/usr/lib/python3
