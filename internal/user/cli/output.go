package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// jsonFlag is the flag of every listing.
type jsonFlag struct {
	JSON bool `help:"Print JSON."`
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printList prints items as JSON, or as a table whose cells row gives.
func printList[T any](format jsonFlag, items []T, header []string, row func(T) []string) error {
	if format.JSON {
		return printJSON(items)
	}
	rows := [][]string{header}
	for _, item := range items {
		rows = append(rows, row(item))
	}
	return printTable(rows)
}

func printTable(rows [][]string) error {
	out := bufio.NewWriter(os.Stdout)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, printable(strings.TrimRight(strings.Join(row, "\t"), "\t")))
	}
	_ = table.Flush() // out keeps the error
	return out.Flush()
}

// printable escapes control characters, so that an app's text cannot drive the terminal.
func printable(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			safe.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}

// consentFlag is the flag of the verbs that ask before they delete data.
type consentFlag struct {
	Yes bool `short:"y" help:"Do not ask first."`
}

// confirm returns nil if the user agrees to what the warning says of the app.
func (f consentFlag) confirm(ctx context.Context, name, warning string) error {
	if f.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s\nType %s or yes to go on: ", warning, name)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == name || answer == "yes" || answer == "y" {
			return nil
		}
	case <-ctx.Done():
	}
	fmt.Fprintln(os.Stderr)
	return fmt.Errorf("not confirmed, so %s is unchanged: in a script, add --yes", name)
}
