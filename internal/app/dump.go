package app

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// These limits let the settings, the paths and the orders travel in a URL.
const maxRoleSettingsBytes, maxSearchPathsBytes, maxColumnOrdersBytes = 16 << 10, 256 << 10, 256 << 10

// Dump is what a node says about a dump of an app's database, beside its bytes.
type Dump struct {
	// Cluster names the database. A restore or a rewind makes another, and so does a new app of the same name.
	Cluster string `cbor:"1,keyasint,omitempty"`
	// RoleSettings are those of ALTER ROLE, which pg_dump leaves out.
	RoleSettings map[string]string `cbor:"2,keyasint,omitempty"`
	// Untried says that the node had no room to load the dump, so nobody knows whether it restores.
	Untried bool `cbor:"3,keyasint,omitempty"`
	// SearchPaths are those under which the trial found the right operators for the dump's definitions.
	SearchPaths map[string]string `cbor:"4,keyasint,omitempty"`
	// ColumnOrders are those of the tables whose inherited columns the dump alone would put first.
	ColumnOrders map[string]string `cbor:"5,keyasint,omitempty"`
}

// UsualSearchPath is the key in SearchPaths of the path that the app had in the trial. The app that is restored to may have another.
const UsualSearchPath = "usual"

// GivenSearchPath is the key of one that the user has typed in its place, whose schemas must all exist.
const GivenSearchPath = "given"

// CheckSearchPaths refuses more paths than a restore could be given.
func CheckSearchPaths(paths map[string]string) error {
	if text, _ := json.Marshal(paths); len(text) > maxSearchPathsBytes { // a map of strings cannot fail
		return fmt.Errorf("%d definitions compare with operators that the app's search path does not find, which is too many: add their schemas with ALTER ROLE app SET search_path", len(paths))
	}
	return nil
}

// CheckColumnOrders refuses more orders than a restore could be given.
func CheckColumnOrders(orders map[string]string) error {
	if text, _ := json.Marshal(orders); len(text) > maxColumnOrdersBytes { // a map of strings cannot fail
		return fmt.Errorf("the orders of the columns of %d tables are over %d KiB", len(orders), maxColumnOrdersBytes>>10)
	}
	return nil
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
