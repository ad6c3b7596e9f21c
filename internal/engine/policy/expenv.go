package policy

import "os"

var expNoSk, expRaw, expPoll, expTrue, expShallow = os.Getenv("NOSK") != "", os.Getenv("RAW") != "", os.Getenv("POLL") != "", os.Getenv("TRUE") != "", os.Getenv("SHAL") != ""
var expNoChunk = os.Getenv("NOCH") != ""
