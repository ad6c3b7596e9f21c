// Command slots answers with how many threads Go would run at once.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"runtime"
)

func main() {
	log.Fatal(http.ListenAndServe(":"+os.Getenv("PORT"), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		runtime.SetDefaultGOMAXPROCS()
		fmt.Fprint(w, runtime.GOMAXPROCS(0))
	})))
}
