set -e
make build; cp bin/tidewell bin/new
for v in exp/*.tar; do n=$(basename $v .tar); rm -rf /var/tmp/src; cp -a . /var/tmp/src; (cd /var/tmp/src; rm -rf internal/{engine,pace}; tar xf $v; CGO_ENABLED=0 go build -o $OLDPWD/bin/$n ./cmd/tidewell); done
SETUP=1 bin/tidelab bench $(cat exp/flags) --binary $PWD/bin/${SETUP_WITH:-new} --keep --dir /var/tmp/lab | tail -3; rm -f /var/tmp/block-*
mv /var/tmp/lab /var/tmp/golden; du -sh /var/tmp/golden
