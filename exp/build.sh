set -e
make build
SETUP=1 bin/tidelab bench $(cat exp/flags) --binary $PWD/bin/tidewell | tail -3
mv /var/tmp/lab /var/tmp/golden
