package bench

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"tidewell/examples"
	"tidewell/internal/host/service"
	"tidewell/internal/lab/reference"
	"tidewell/internal/user/dev"
)

const nobody = 65534

// plain is the reference stack without Tidewell: nginx in front of the app,
// PostgreSQL with one synchronous standby, and Redis, all on ordinary files.
type plain struct {
	dir     string
	env     []string
	proxy   string // nginx's address
	servers []*exec.Cmd
}

const nginxConfig = `daemon off; pid nginx.pid; error_log stderr; worker_processes auto;
events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	upstream app { server %s; keepalive 64; keepalive_requests 1000000; keepalive_timeout 2s; }
	server {
		listen %s; keepalive_requests 1000000;
		location / { proxy_pass http://app; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_read_timeout 10m; }
	}
}`

func port(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return port
}

// startPlain's result must be stopped, also after an error.
func startPlain(ctx context.Context, parent string, data reference.Data) (*plain, error) {
	p := &plain{dir: filepath.Join(parent, "plain")}
	programs, err := service.Programs{}.Find()
	if err != nil {
		return p, err
	}
	addrs, err := dev.FreeAddrs(5)
	if err != nil {
		return p, err
	}
	primary, standby, cache, web := addrs[0], addrs[1], addrs[2], addrs[3]
	p.proxy = addrs[4]
	p.env = []string{
		"PATH=" + programs.PostgresBin + ":/usr/local/bin:/usr/bin:/usr/sbin:/bin", "PORT=" + port(web),
		"DATABASE_URL=postgresql://app@" + primary + "/postgres?sslmode=disable", "REDIS_URL=redis://" + cache,
	}
	for name, value := range data.Env() {
		p.env = append(p.env, name+"="+value)
	}
	if err := os.Mkdir(p.dir, 0o755); err != nil {
		return p, err
	}
	if err := examples.Unpack(ctx, data.Runtime, p.dir); err != nil {
		return p, err
	}
	if err := os.WriteFile(filepath.Join(p.dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, web, p.proxy), 0o644); err != nil {
		return p, err
	}
	if err := os.Chown(p.dir, nobody, nobody); err != nil {
		return p, err
	}
	const postgres = "exec postgres -h 127.0.0.1 -k '' -c jit=off -c max_wal_size=256MB -c wal_compression=lz4 -c dynamic_shared_memory_type=sysv"
	for _, server := range []struct{ addr, script string }{
		{primary, "initdb -A trust -U app -E UTF8 --locale=C.UTF-8 primary && " + postgres + " -D primary -c 'synchronous_standby_names=*' -p " + port(primary)},
		{standby, `until pg_basebackup -d "$DATABASE_URL" -c fast -R -D standby; do sleep 1; done; ` + postgres + " -D standby -p " + port(standby)},
		{cache, fmt.Sprintf("exec %s --bind 127.0.0.1 --save '' --port %s", programs.RedisServer, port(cache))},
		{web, `eval "$(sed s/^web://  Procfile)"`},
		{p.proxy, "exec nginx -p . -c nginx.conf"},
	} {
		if err := p.serve(ctx, server.addr, server.script); err != nil {
			return p, err
		}
	}
	return p, nil
}

func (p *plain) command(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	cmd.Dir, cmd.Env = p.dir, p.env
	// In namespaces of its own, one signal ends a server with its children and shared memory.
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: nobody, Gid: nobody}, Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWIPC,
	}
	return cmd
}

func (p *plain) serve(ctx context.Context, addr, script string) error {
	var output bytes.Buffer
	cmd := p.command(ctx, script)
	cmd.Stdout, cmd.Stderr = &output, &output
	if err := cmd.Start(); err != nil {
		return err
	}
	p.servers = append(p.servers, cmd)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(settlePoll) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			return conn.Close()
		}
	}
	p.kill()
	return fmt.Errorf("start %q (scripts/packages-long.txt lists what the peers need): %s", script, output.Bytes())
}

func (p *plain) kill() {
	for _, server := range p.servers {
		_ = server.Process.Kill()
		_ = server.Wait()
	}
	p.servers = nil
}

func (p *plain) stop() error {
	p.kill()
	return os.RemoveAll(p.dir)
}
