package service

import (
	"strings"

	"tidewell/internal/host/sandbox"
)

// trustProxy has gunicorn and uvicorn believe the proxy's X-Forwarded-* headers, beside those of whoever else they trust.
func trustProxy(env map[string]string) {
	const name = "FORWARDED_ALLOW_IPS"
	proxy := sandbox.ProxyAddr.String() + "," + sandbox.ProxyAddr6.String()
	switch own, isSet := env[name]; {
	case !isSet:
		env[name] = "127.0.0.1,::1," + proxy
	case strings.Trim(own, "* ") != "": // uvicorn knows a star only by itself
		env[name] = own + "," + proxy
	}
}
