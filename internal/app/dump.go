package app

// Dump is what a node says about a dump of an app's database, beside its bytes.
type Dump struct {
	// Cluster names the database. A restore makes another, and so does a new app of the same name.
	Cluster string `cbor:"1,keyasint,omitempty"`
}
