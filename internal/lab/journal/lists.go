package main

import (
	"fmt"
	"io/fs"
	"strings"
)

const generatedMark = "<!-- Written by `make journal`, from the first lines of the journal's entries. -->\n"

const indexHead = `# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry's figures and
paths are those of its day. [The manual](../README.md#manual) describes the product as it is.
`

const bugsHead = `
## Bugs

One entry for each cause, worst first. Rank A is lost data and security holes; B is wrong answers, holes between tenants and crashes of a node; C is outages, delays and lost work.
A "known bug" with a number was on record before testers went through ` + "`5369cf9`" + `. An open bug's scripts are in [test/known](../test/known), and a fix replaces them with a Go test.
A closed one needed no fix, or has none and is a stated limit.
`

const knownIssuesHeading = "## Known issues\n\n"

const knownIssuesHead = "These bugs are open, worst first. Each one's page names the test that shows it, and says so if no fix is possible.\n"

var classHeadings = map[string]string{"A": "Lost data and security holes", "B": "Wrong answers, and limits that do not hold", "C": "Outages, delays and lost work"}

func index(tree fs.FS, bugs []bug) (string, error) {
	var page strings.Builder
	page.WriteString(generatedMark + indexHead)
	for _, heading := range []string{"Design", "Runs"} {
		notes, err := readNotes(tree, strings.ToLower(heading))
		if err != nil {
			return "", err
		}
		fmt.Fprintf(&page, "\n## %s\n\n| Topic | Entry | In short |\n|---|---|---|\n", heading)
		for _, n := range notes {
			fmt.Fprintf(&page, "| %s | %s | %s |\n", n.topic, indexLink(n.path), cell(n.summary))
		}
	}
	page.WriteString(bugsHead)
	for _, heading := range []string{"Open", "Fixed"} {
		fmt.Fprintf(&page, "\n### %s\n\n| Entry | Rank | Bug | Status |\n|---|---|---|---|\n", heading)
		for _, b := range bugs {
			if b.isOpen() == (heading == "Open") {
				fmt.Fprintf(&page, "| %s | %s | %s | %s |\n", indexLink(b.place()), b.class+b.number, cell(b.title), b.status)
			}
		}
	}
	return page.String(), nil
}

func indexLink(file string) string {
	return fmt.Sprintf("[%s](%s)", entryName(file), strings.TrimPrefix(file, "journal/"))
}

func cell(text string) string { return strings.ReplaceAll(text, "|", `\|`) }

// knownIssues ends the README with all open bugs.
func knownIssues(bugs []bug) string {
	var list strings.Builder
	list.WriteString(knownIssuesHeading + generatedMark + knownIssuesHead)
	class := ""
	for _, b := range bugs {
		if !b.isOpen() {
			continue
		} else if b.class != class {
			class = b.class
			fmt.Fprintf(&list, "\n### %s\n\n", classHeadings[class])
		}
		fmt.Fprintf(&list, "- %s ([more](%s))\n", b.title, b.place())
	}
	return list.String()
}
