package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestServersAreToldToTrustTheProxy(t *testing.T) {
	const name = "FORWARDED_ALLOW_IPS"
	require.Contains(t, Programs{}.Command(app.Release{}, nil).Env, name+"=127.0.0.1,::1,10.255.255.254,fdff:ffff:ffff::fe")
	for own, want := range map[string]string{"127.0.0.1": "127.0.0.1,10.255.255.254,fdff:ffff:ffff::fe", "*": "*", "": ""} {
		require.Contains(t, Programs{}.Command(app.Release{ImageEnv: map[string]string{name: own}}, nil).Env, name+"="+want)
	}
}
