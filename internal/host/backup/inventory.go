package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// item is a line of inventory.sql. The name of one that has a sum of rows is the sentence that reports a difference.
type item struct{ Name, Definition, Sum string }

// maybeKeyword is a name that a version quotes only if it reserves the word.
var maybeKeyword = regexp.MustCompile(`"([a-z_]+)"`)

func (it item) unquoted() item {
	return item{maybeKeyword.ReplaceAllString(it.Name, "$1"), maybeKeyword.ReplaceAllString(it.Definition, "$1"), it.Sum}
}

// noteDifferences names what the copy on that port has otherwise than the database had when it was dumped.
func (k *Keeper) noteDifferences(ctx context.Context, port string, dumped []item, notes io.Writer) error {
	output := &headedDump{rest: io.Discard}
	var copied []item
	if err := k.step(ctx, "", nil, output, "take_inventory", port); err != nil {
		return fmt.Errorf("compare the copy: %w", err)
	} else if err := json.Unmarshal(output.head, &copied); err != nil {
		return fmt.Errorf("compare the copy: %w", err)
	}
	_, err := io.WriteString(notes, strings.Join(differences(dumped, copied), ""))
	return err
}

// differences returns a line for each.
func differences(dumped, copied []item) (lines []string) {
	byName := map[string]item{}
	for _, it := range copied {
		it = it.unquoted()
		byName[it.Name] = it
	}
	for _, before := range dumped {
		before = before.unquoted()
		switch after, isThere := byName[before.Name]; {
		case after == before:
		case before.Sum != "":
			lines = append(lines, before.Name+"\n")
		case !isThere:
			lines = append(lines, before.Name+" would be lost.\n")
		default:
			was, is := withoutCommonStart(before.Definition, after.Definition)
			lines = append(lines, fmt.Sprintf("%s would change from (%.300s) to (%.300s).\n", before.Name, was, is))
		}
	}
	slices.Sort(lines)
	return lines
}

// withoutCommonStart shortens two lists to where they begin to differ.
func withoutCommonStart(a, b string) (string, string) {
	for skipped := ""; ; skipped = "..., " {
		firstOfA, restOfA, aGoesOn := strings.Cut(a, ", ")
		firstOfB, restOfB, bGoesOn := strings.Cut(b, ", ")
		if firstOfA != firstOfB || !aGoesOn || !bGoesOn {
			return skipped + a, skipped + b
		}
		a, b = restOfA, restOfB
	}
}
