// Package realapp is the client of the programs in examples/real, which others wrote. It fills
// each with numbered items that follow from a seed, draws requests, and checks that a page shows its items.
package realapp

import (
	"bytes"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"tidewell/internal/lab/reference"
)

// Request is one request, and what its answer must show.
type Request struct {
	Route              string
	Method, Path, Body string // no method means GET
	Header             http.Header
	Shows              []string
	Nonce              int64 // of the item that it commits, or 0
}

// Check reports what an answer lacks.
func (r Request) Check(body []byte) error {
	for _, text := range r.Shows {
		if !bytes.Contains(body, []byte(text)) {
			return fmt.Errorf("%s does not show %.60q", r.Path, text)
		}
	}
	return nil
}

// Access reaches a deployed app.
type Access struct {
	Send func(context.Context, Request) error // and check the answer
	SQL  func(ctx context.Context, statements string) ([]byte, error)
}

// App is one program, with one seed.
type App struct {
	Env  map[string]string
	Fill func(context.Context, Access) error // once, when it is new
	// Routes draw a request each. The most used come first.
	Routes []func(*rand.Rand) Request
	// Table and Column hold the titles of the committed items.
	Table, Column string
}

// New returns the program of that name, or nil.
func New(name, seed string) *App {
	if program := map[string]func(items) *App{"redmine": redmine, "miniflux": miniflux, "gitea": gitea}[name]; program != nil {
		return program(items(seed))
	}
	return nil
}

const notePrefix = "note "

// NoncesSQL returns a query that lists the nonce of each committed item.
func (a *App) NoncesSQL() string {
	return fmt.Sprintf("SELECT substr(%[2]s, %[3]d) FROM %[1]s WHERE %[2]s LIKE '%[4]s%%'", a.Table, a.Column, len(notePrefix)+1, notePrefix)
}

// commit returns a request that adds an item. Its title takes the place of %s in the body.
func commit(route, path, body string, header http.Header) Request {
	nonce := 1 + rand.Int64N(1<<53)
	title := fmt.Sprint(notePrefix, nonce)
	return Request{Route: route, Method: http.MethodPost, Path: path, Body: fmt.Sprintf(body, title), Header: header, Shows: []string{title}, Nonce: nonce}
}

func jsonHeader(name, value string) http.Header {
	return http.Header{"Content-Type": {"application/json"}, http.CanonicalHeaderKey(name): {value}}
}

// items is a seed. Its texts have only letters, digits and spaces, which no format escapes.
type items string

func (seed items) secret() string { return fmt.Sprintf("%x", sha1.Sum([]byte(seed))) }

// mark is a word that only item id has.
func (seed items) mark(id int) string {
	return fmt.Sprintf("m%.6x", sha1.Sum(fmt.Append(nil, seed, "/", id)))
}

func (seed items) title(id int) string { return seed.words(id, 4) + " " + seed.mark(id) }

func (seed items) text(id int) string { return seed.words(id, 200) }

func (seed items) words(id, count int) string {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed, "/", id))))
	words := make([]string, count)
	for i := range words {
		words[i] = reference.Words[random.IntN(len(reference.Words))]
	}
	return strings.Join(words, " ")
}

// span returns something of each of count items, from first on.
func span(first, count int, of func(id int) string) []string {
	all := make([]string, count)
	for i := range all {
		all[i] = of(first + i)
	}
	return all
}

// table returns the items from 1 to count for a FROM clause, as item (id, title, body).
func (seed items) table(count int) string {
	rows := span(1, count, func(id int) string { return fmt.Sprintf("(%d, '%s', '%s')", id, seed.title(id), seed.text(id)) })
	return "(VALUES " + strings.Join(rows, ", ") + ") AS item (id, title, body)"
}
