package app

// Window is the size of a terminal, in characters.
type Window struct {
	Rows    uint16 `cbor:"1,keyasint" json:"rows"`
	Columns uint16 `cbor:"2,keyasint" json:"columns"`
}
