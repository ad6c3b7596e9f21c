package app

import (
	"errors"
	"fmt"
	"strings"
)

// maxRoleSettingsBytes lets the settings travel in a URL.
const maxRoleSettingsBytes = 16 << 10

// Dump is what a node says about a dump of an app's database, beside its bytes.
type Dump struct {
	// Cluster names the database. A restore makes another, and so does a new app of the same name.
	Cluster string `cbor:"1,keyasint,omitempty"`
	// RoleSettings are those of ALTER ROLE, which pg_dump leaves out.
	RoleSettings map[string]string `cbor:"2,keyasint,omitempty"`
	// Untried says that the node had no room to load the dump, so nobody knows whether it restores.
	Untried bool `cbor:"3,keyasint,omitempty"`
}

// CheckRoleSettings refuses settings that a restore could not make.
func CheckRoleSettings(settings map[string]string) error {
	total := 0
	for name, value := range settings {
		if total += len(name) + len(value) + 8; total > maxRoleSettingsBytes {
			return fmt.Errorf("the settings from ALTER ROLE are over %d KiB: make the large ones with ALTER DATABASE", maxRoleSettingsBytes>>10)
		} else if name == "" || strings.ContainsRune(name+value, 0) {
			return errors.New("a setting has no name, or a zero byte")
		}
	}
	return nil
}
