// Command journal files each bug's entry by its status, mends the links to those that moved,
// and writes the journal's index and the lists of known issues. `make journal` runs it.
package main

import (
	"fmt"
	"os"
	"path/filepath"
)

func main() {
	if err := tidy("."); err != nil {
		fmt.Fprintln(os.Stderr, "journal:", err)
		os.Exit(1)
	}
}

func tidy(root string) error {
	todo, err := plan(os.DirFS(root))
	if err != nil {
		return err
	}
	for name, text := range todo.write {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o644); err != nil {
			return err
		}
	}
	for _, name := range todo.remove {
		if err := os.Remove(filepath.Join(root, name)); err != nil {
			return err
		}
	}
	return nil
}
