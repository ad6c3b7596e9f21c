set -e
make build; cp bin/tidewell bin/new

SETUP=1 bin/tidelab bench $(cat exp/flags) --binary $PWD/bin/${SETUP_WITH:-new} --keep --dir /var/tmp/lab | tail -3; rm -f /var/tmp/block-*
mv /var/tmp/lab /var/tmp/golden; du -sh /var/tmp/golden
