package main

import (
	"errors"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// bug breaks one rule of the design.
type bug struct {
	name        string // Its markers begin with this.
	description string
	tests       []test // Each must fail with the bug. If there are none, a seed of the simulator must.
	outage      bool   // A seed may catch it by an outage. Any other bug must break a promise of safety, for the judge to be tested.
	edits       []edit // From its markers.
}

// test is a test function, and its package's directory in the module.
type test struct{ dir, name string }

func (t test) isScenario() bool { return strings.HasPrefix(t.dir, simulator) }

func plant(name, description string) bug { return bug{name: name, description: description} }

func (b bug) caughtBy(dir, name string) bug {
	b.tests = append(b.tests, test{dir, name})
	return b
}

func (b bug) caughtByOutage() bug {
	b.outage = true
	return b
}

func allBugs() []bug {
	return slices.Concat(bugs, testedBugs, storeBugs, copyBugs, markBugs, closingBugs, takenBugs, timeBugs, gatherBugs, boundsBugs, clientBugs, cellBugs, commandBugs, workBugs, budgetBugs)
}

func (b bug) isCalled(pattern string) bool {
	matches, _ := path.Match(pattern, b.name) // The syntax of markers allows no malformed pattern.
	return matches
}

func (b bug) catcher() string {
	switch {
	case len(b.tests) == 0:
		return "seeds"
	case slices.ContainsFunc(b.tests, func(t test) bool { return !t.isScenario() }):
		return "tests"
	}
	return "scenarios"
}

// changes shows each line that the bug changes, before and after.
func (b bug) changes() string {
	out := fmt.Sprintf("%s: %s\n", b.name, b.description)
	for _, e := range b.edits {
		text := e.source.text
		before := strings.TrimLeft(text[strings.LastIndex(text[:e.start], "\n")+1:e.start], "\t")
		after, _, _ := strings.Cut(text[e.end:], "\n")
		out += fmt.Sprintf("  %s\n  - %s\n  + %s\n", e.position(), before+text[e.start:e.end]+after, before+e.text+after)
	}
	return out
}

// product is the source, and the bugs that its markers can plant in it.
type product struct {
	root string
	bugs []bug
}

func readProduct() (product, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return product{}, fmt.Errorf("cannot find the source; run this inside the repository: %w", err)
	}
	root := strings.TrimSpace(string(out))
	markers, err := findMarkers(root)
	if err != nil {
		return product{}, err
	}
	bugs := allBugs()
	return product{root, bugs}, attach(markers, bugs)
}

// attach gives bugs the edits of their markers. It fails unless the markers and the list agree.
func attach(markers []marker, bugs []bug) error {
	var mistakes []error
	for _, m := range markers {
		for _, name := range m.names {
			if !slices.ContainsFunc(bugs, func(b bug) bool { return b.isCalled(name) }) {
				mistakes = append(mistakes, fmt.Errorf("%s: no bug is called %s; list it in internal/lab/planted", m.position(), name))
			}
		}
	}
	for i, b := range bugs {
		for _, m := range markers {
			if !slices.ContainsFunc(m.names, b.isCalled) {
				continue
			}
			if slices.ContainsFunc(bugs[i].edits, m.overlaps) {
				mistakes = append(mistakes, fmt.Errorf("%s: two markers of %s change the same code", m.position(), b.name))
			}
			bugs[i].edits = append(bugs[i].edits, m.edit)
		}
		if len(bugs[i].edits) == 0 {
			mistakes = append(mistakes, fmt.Errorf("%s (%s) has no marker; mark the code that now keeps that rule", b.name, b.description))
		}
		if slices.ContainsFunc(bugs[:i], func(earlier bug) bool { return earlier.name == b.name }) {
			mistakes = append(mistakes, fmt.Errorf("two bugs are called %s", b.name))
		}
	}
	return errors.Join(mistakes...)
}
