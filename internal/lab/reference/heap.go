package reference

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"
)

const textWords = 160 // in a record, which makes it about as long as one of random bytes

// Words has one word for each value of a byte. Common words recur, as in any prose.
var Words = strings.Fields(`the harbour office opens before the first ferry leaves and closes when the last fishing boat has been counted
	through the narrow entrance each morning somebody writes the height of the water on a board beside the door together with
	the strength of the wind and the names of vessels that are expected during the afternoon visitors often ask whether the
	figures could simply be printed from a table but the weather pushes the water higher or holds it back and an old channel
	fills with sand after every winter storm so the people who work here measure again compare their notes with yesterday and
	correct whatever has changed customers arrive with questions about invoices moorings repairs deliveries and insurance while
	the telephone rings in another room a manager reviews the weekly report approves several payments and reminds everyone that
	the inspection is planned for next month outside children watch a crane lifting crates of vegetables machinery timber and
	furniture onto the deck of a small freighter whose captain would rather be somewhere warmer nothing remarkable happens for
	hours until a message announces that an engine has failed beyond the lighthouse then volunteers hurry down the steps carrying
	ropes blankets and radios they return after sunset tired hungry and cheerful towing a yacht whose owner promises to remember
	the fuel next time later the clerk records the incident in three short sentences locks the cabinet switches off the lamp and
	walks home along the beach where the tide has already begun to cover his footprints from this morning once more`)[:256]

// entries is how many small objects make a record of about 1 KiB, by runtime.
var entries = map[string]int{"node": 12, "python": 6, "go": 20, "java": 10, "ruby": 11}

// Kind is one of the reference app's twins, and the shape of its heap.
type Kind struct {
	Runtime string
	Heap    string // "text", "objects", or "" for random bytes
	Forked  bool   // workers share a heap that their parent filled
}

var kindPattern = regexp.MustCompile(`^(node|python|go|java|ruby)(?:-(text|objects))?(-forked)?$`)

// ParseKind reads a name such as "go", "java-text" or "ruby-objects-forked".
func ParseKind(name string) (kind Kind, ok bool) {
	match := kindPattern.FindStringSubmatch(name)
	if match == nil {
		return Kind{}, false
	}
	kind = Kind{Runtime: match[1], Heap: match[2], Forked: match[3] != ""}
	return kind, !kind.Forked || kind.Runtime == "python" || kind.Runtime == "ruby"
}

// stream returns a function that gives the random bytes of a record. They last until its next call.
func (d Data) stream(name string) func(id int) []byte {
	key := sha256.Sum256([]byte(d.Seed + "/" + name))
	block, _ := aes.NewCipher(key[:16]) // fails only on a bad length
	var counter [aes.BlockSize]byte
	var record [recordBytes]byte
	return func(id int) []byte {
		binary.BigEndian.PutUint64(counter[8:], uint64(id)*recordBytes/aes.BlockSize)
		clear(record[:])
		cipher.NewCTR(block, counter[:]).XORKeyStream(record[:], record[:])
		return record[:]
	}
}

// content returns what the app hashes of the heap record that it made from random.
func (k Kind) content(random []byte) (content []byte) {
	switch k.Heap {
	case "text":
		for _, word := range random[:textWords] {
			content = append(append(content, Words[word]...), ' ')
		}
		return content[:len(content)-1]
	case "objects":
		for i := range entries[k.Runtime] {
			entry := random[4*i:]
			content = fmt.Appendf(content, "%s-%s:%d;", Words[entry[0]], Words[entry[1]], binary.BigEndian.Uint16(entry[2:]))
		}
		return content
	}
	return random
}

// weight returns what the app adds up of that record in a sweep: a little of each of its objects.
func (k Kind) weight(random []byte) (sum int64) {
	switch k.Heap {
	case "text":
		last := Words[random[textWords-1]]
		return int64(Words[random[0]][0]) + int64(last[len(last)-1])
	case "objects":
		for i := range entries[k.Runtime] {
			sum += int64(Words[random[4*i]][0]) + int64(binary.BigEndian.Uint16(random[4*i+2:]))
		}
		return sum
	}
	return int64(random[0]) + int64(random[recordBytes-1])
}

// weight returns the sum over the whole heap.
func (d Data) weight() (sum int64) {
	record := d.stream("heap")
	for id := range d.HeapMB * recordsPerMB {
		sum += d.Kind.weight(record(id))
	}
	return sum
}
