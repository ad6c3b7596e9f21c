package service

import (
	"tidewell/internal/host/sandbox"
	"tidewell/internal/selfsigned"
)

// tlsFile holds a key and its certificate. They guard nothing, as connections never leave the stack, but some apps insist on TLS.
const tlsFile = "server.pem"

var tlsSettings = []string{"ssl=on", "ssl_cert_file=" + sandbox.TempDir + "/" + tlsFile, "ssl_key_file=" + sandbox.TempDir + "/" + tlsFile}

// tlsFiles makes them anew for each boot.
func tlsFiles() map[string][]byte { return map[string][]byte{tlsFile: selfsigned.New()} }
