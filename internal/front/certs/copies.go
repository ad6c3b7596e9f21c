package certs

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewell/internal/damage"
	"tidewell/internal/store/statefile"
)

// copies keeps on the node's disk the issued certificates that it has served, for when it cannot yet reach the directory.
type copies struct {
	dir     string
	serials sync.Map // of what has been written since the start, by host name
}

func (c *copies) path(host string) string {
	return filepath.Join(c.dir, fmt.Sprintf("%x.pem", sha256.Sum256([]byte(strings.ToLower(host)))))
}

// keep does not wait for the disk.
func (c *copies) keep(host string, cert *tls.Certificate) {
	serial := cert.Leaf.SerialNumber.String()
	if old, _ := c.serials.Swap(strings.ToLower(host), serial); old == serial {
		return
	}
	go func() {
		if err := c.write(host, cert); err != nil {
			slog.Warn("cannot keep a copy of a certificate", "host", host, "error", err)
		}
	}()
}

func (c *copies) write(host string, cert *tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return err
	}
	content := bytes.NewBuffer(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	for _, link := range cert.Certificate {
		content.Write(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: link}))
	}
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	return statefile.Replace(c.path(host), content.Bytes())
}

func (c *copies) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	return loadCurrent(c.path(hello.ServerName))
}

func loadCurrent(path string) (*tls.Certificate, error) {
	cert, err := tls.LoadX509KeyPair(path, path)
	if err == nil && time.Now().After(cert.Leaf.NotAfter) {
		err = fmt.Errorf("%s has expired", path)
	}
	return &cert, err
}

// prune removes the copies that have expired or are damaged. One that is in use is written again.
func (c *copies) prune() {
	paths, _ := filepath.Glob(filepath.Join(c.dir, "*.pem"))
	for _, path := range paths {
		if _, err := loadCurrent(path); damage.Proved(err) {
			_ = os.Remove(path)
		}
	}
}
