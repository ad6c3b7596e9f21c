package service

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"time"

	"tidewell/internal/host/sandbox"
)

// tlsFile holds a key and its certificate. They guard nothing, as connections never leave the stack, but some apps insist on TLS.
const tlsFile = "server.pem"

var tlsSettings = []string{"ssl=on", "ssl_cert_file=" + sandbox.TempDir + "/" + tlsFile, "ssl_key_file=" + sandbox.TempDir + "/" + tlsFile}

// tlsFiles makes them anew for each boot. None of its calls can fail with these arguments.
func tlsFiles() map[string][]byte {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	self := &x509.Certificate{Subject: pkix.Name{CommonName: "localhost"}, NotBefore: time.Unix(0, 0), NotAfter: time.Now().AddDate(100, 0, 0)}
	certificate, _ := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	return map[string][]byte{tlsFile: append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)}
}
