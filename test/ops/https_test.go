package ops

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
	"tidewell/test/harness"
)

const echoHeaders = `require("http").createServer((req, res) => res.end(req.headers["x-forwarded-proto"] + " " + req.headers.host)).listen(process.env.PORT)`

func port(addr string) int {
	_, text, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(text)
	return number
}

// loopbackDNS serves a resolver for which every name is this machine.
func loopbackDNS(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	server := &dns.Server{Listener: listener, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		answer := new(dns.Msg).SetReply(query)
		if q := query.Question[0]; q.Qtype == dns.TypeA {
			answer.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(127, 0, 0, 1)}}
		}
		_ = w.WriteMsg(answer)
	})}
	go func() { _ = server.ActivateAndServe() }()
	return listener.Addr().String()
}

// startPebble runs an ACME server that sends its challenges to the given addresses.
func startPebble(t *testing.T, httpAddr, httpsAddr string) (server *httptest.Server, root *x509.Certificate) {
	return startPebbleWith(t, httpAddr, httpsAddr, ca.Profile{})
}

func startPebbleWith(t *testing.T, httpAddr, httpsAddr string, profile ca.Profile) (server *httptest.Server, root *x509.Certificate) {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	quiet, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	authority := ca.New(quiet, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": profile})
	validator := va.New(quiet, port(httpAddr), port(httpsAddr), false, loopbackDNS(t), store)
	front := wfe.New(quiet, store, validator, authority, []string{"pebble.test"}, false, false, 1, 1)
	server = httptest.NewTLSServer(front.Handler())
	t.Cleanup(server.Close)
	return server, authority.GetRootCert(0).Cert
}

// ownCertificate writes out httptest's certificate, for example.com and 127.0.0.1, as the operator's own.
func ownCertificate(t *testing.T, server *httptest.Server) (certFile, keyFile string) {
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	files := harness.Folder(t, map[string]string{
		"cert": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		"key":  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	})
	return filepath.Join(files, "cert"), filepath.Join(files, "key")
}

func TestHTTPSWithIssuedAndOwnCertificates(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: node server.js", "server.js": echoHeaders}))
	c.Tidewell("domains", "add", "shop", "shop.test")
	c.Tidewell("domains", "add", "shop", "example.com")

	// Challenges go to node 0, and the first handshake to node 1.
	secure := freeAddrs(t, 3)
	issuer, root := startPebble(t, c.Nodes[0].HTTP, secure[0])
	ownCert, ownKey := ownCertificate(t, issuer)
	for i, n := range c.Nodes {
		n.Argv = append(n.Argv, "--https", secure[i], "--tls-cert", ownCert, "--tls-key", ownKey,
			"--acme-email", "ops@shop.test", "--acme-url", issuer.URL+wfe.DirectoryPath, "--acme-root", ownCert)
	}
	c.Restart(c.Nodes...)
	require.Equal(t, http.StatusOK, c.GetPatiently(c.Nodes[0], "shop", "/").Status)

	trusted := x509.NewCertPool()
	trusted.AddCert(root)
	trusted.AddCert(issuer.Certificate())
	get := func(addr, host string) (*x509.Certificate, error) {
		transport := &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: true,
			DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", addr) },
		}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport, Timeout: harness.Patience}).Get("https://" + host + "/")
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.Equal(t, "https "+host, string(body))
		require.Equal(t, 2, response.ProtoMajor)
		return response.TLS.PeerCertificates[0], err
	}

	issued, err := get(secure[1], "shop.test")
	require.NoError(t, err)
	issuer.Close()
	for _, addr := range secure {
		shared, err := get(addr, "shop.test")
		require.NoError(t, err)
		require.True(t, shared.Equal(issued), "every node serves the one certificate")
		own, err := get(addr, "example.com")
		require.NoError(t, err)
		require.True(t, own.Equal(issuer.Certificate()))
	}
	_, err = get(secure[2], "nobody.test")
	require.Error(t, err, "a name that no app has gets no certificate")
	require.NotContains(t, c.Nodes[2].LogTail(), `"identifier":"nobody.test"`)

	last := c.Nodes[2]
	last.Stop(c.Context())
	last.Argv = append(last.Argv, "--api-tls")
	require.NoError(t, last.Start())
	c.Eventually("the API over TLS", func() bool {
		cmd := c.Command("psql", "shop", "-Atc", "select 6 * 7")
		cmd.Env = append(cmd.Env, "TIDEWELL_API=https://"+last.API, "SSL_CERT_FILE="+ownCert)
		out, _ := cmd.Output()
		return string(out) == "42\n"
	})
}

func TestAJoiningNodeServesAnIssuedCertificate(t *testing.T) {
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	c.Tidewell("domains", "add", "shop", "shop.test")
	node, secure := c.Nodes[0], freeAddrs(t, 1)[0]
	issuer, root := startPebble(t, node.HTTP, secure)
	issuersOwn, _ := ownCertificate(t, issuer)
	node.Argv = append(node.Argv, "--https", secure, "--acme-email", "ops@shop.test", "--acme-url", issuer.URL+wfe.DirectoryPath, "--acme-root", issuersOwn)
	c.Restart(node)
	trusted := x509.NewCertPool()
	trusted.AddCert(root)
	var err error
	shakeHands := func() bool {
		var conn net.Conn
		if conn, err = (&tls.Dialer{Config: &tls.Config{RootCAs: trusted, ServerName: "shop.test"}}).DialContext(c.Context(), "tcp", secure); err == nil {
			conn.Close()
		}
		return err == nil
	}
	c.Eventually("a certificate is issued", shakeHands)
	copies := filepath.Join(node.Dir, "certificates")
	c.Eventually("the node has a copy", func() bool {
		paths, _ := filepath.Glob(copies + "/*.pem")
		return len(paths) > 0
	})

	restartAlone := func() {
		for _, n := range c.Nodes {
			n.Kill()
		}
		require.NoError(t, node.Start())
		c.Eventually("the node listens", func() bool { return shakeHands() || !errors.Is(err, syscall.ECONNREFUSED) })
	}
	restartAlone()
	require.NoError(t, err)

	// As for a name that this node has never served.
	require.NoError(t, os.RemoveAll(copies))
	restartAlone()
	known.Bug(t, "joining-node-speaks-no-tls", func(t known.T) { require.NoError(t, err) })
	require.ErrorContains(t, err, "remote error: tls")
}
