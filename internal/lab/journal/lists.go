package main

import (
	"fmt"
	"io/fs"
	"slices"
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

const worstIssuesHeading = "## Known issues\n\n"

const knownIssuesHead = `# Known issues

These bugs are open, worst first. Each one's page names the test that shows it and is expected to fail, or says why there is none.
`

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

// knownIssues is the manual's page of all open bugs.
func knownIssues(bugs []bug) string {
	return generatedMark + knownIssuesHead + listByClass(openBugs(bugs), "##", "../")
}

// worstIssues ends the README with the open bugs that lose data or give a wrong answer.
func worstIssues(bugs []bug) string {
	worst := slices.DeleteFunc(openBugs(bugs), func(b bug) bool { return b.class == "C" })
	head := worstIssuesHeading + generatedMark
	rest := "[The full list](" + knownIssuesPath + ") has the outages, delays and lost work.\n"
	if len(worst) == 0 {
		return head + "No open bug is known to lose confirmed data or to give a wrong answer. " + rest
	}
	return head + rest + listByClass(worst, "###", "")
}

func openBugs(bugs []bug) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !b.isOpen() })
}

func listByClass(bugs []bug, heading, toRoot string) string {
	var list strings.Builder
	class := ""
	for _, b := range bugs {
		if b.class != class {
			class = b.class
			fmt.Fprintf(&list, "\n%s %s\n\n", heading, classHeadings[class])
		}
		fmt.Fprintf(&list, "- %s ([more](%s))\n", b.title, toRoot+b.place())
	}
	return list.String()
}
