// Command imageapp is the only program in a test's container image.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

func main() {
	inData := func() []string {
		names, _ := filepath.Glob("/data/*")
		return names
	}
	if slices.Contains(os.Args, "list") {
		fmt.Print(inData())
		return
	}
	visits := 0
	held, _ := os.OpenFile("page", os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0) // nil where it is read-only
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.UserAgent() != "Tidewell health check" { // a deploy's probe is no visit
			visits++
		}
		if r.URL.Path == "/append" {
			_, _ = held.WriteString("+")
		}
		if r.URL.Path == "/home" {
			fmt.Fprint(w, os.Getenv("HOME"))
			return
		}
		if r.URL.Path == "/data" {
			fmt.Fprint(w, inData())
			return
		}
		page, _ := os.ReadFile("page")
		_, removed := os.Stat("removed")
		_, shell := os.Stat("/bin/sh")
		fmt.Fprint(w, visits, " ", string(page), " ", os.Args[1:], " ", os.Getenv("A"), os.Getenv("B"), " ", removed == nil, shell == nil)
	})))
}
