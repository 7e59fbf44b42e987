package main

import (
	"go/format"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

// planted returns bugs with the edits that the markers in a file give them.
func planted(path, text string, names ...string) (bugs []bug, err error) {
	markers, err := assert.Must(parseSource(path, text)).markers()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		bugs = append(bugs, plant(name, ""))
	}
	return bugs, attach(markers, bugs)
}

func inFunction(body string) string { return "package p\n\nfunc f() {\n" + body + "\n}\n" }

func TestMarkerChangesThePartThatItNames(t *testing.T) {
	for _, c := range []struct{ marker, code, want string }{
		{"drop", "save(x)", "if false { save(x) }"},
		{"drop term2", "ok = a && b && c", "ok = a && (true || (b)) && c"},
		{"drop term2.term1", "ok = a && (b || c)", "ok = a && ((false && (b)) || c)"},
		{"drop term1", "n = a + b*c", "n = b * c"},
		{"drop arg2.arg2", "n = min(a, max(b, c))", "n = min(a, max(b))"},
		{"drop B", "send(T{A: 1, B: 2})", "send(T{A: 1})"},
		{"B = $ + 1", "send(T{A: 1, B: 2})", "send(T{A: 1, B: ((2) + 1)})"},
		{"cond = false", "if err := f(); err != nil {\n}", "if err := f(); (false && (err != nil)) {\n}"},
		{"value2 = 0", "return a, b", "return a, (0)"},
		{"value = none", "for range all {\n}", "for range (none) {\n}"},
		{"arg2.value = true", "each(all, func() bool { return a })", "each(all, func() bool { return (true || (a)) })"},
		{"before a()", "b()", "a(); b()"},
		{"after a()", "b()", "b(); a()"},
		{"instead defer $", "b()", "defer b()"},
	} {
		text := string(assert.Must(format.Source([]byte(inFunction("\t//plant:x " + c.marker + "\n\t// A reason.\n\t" + c.code)))))
		edits := assert.Must(planted("p.go", text, "x"))[0].edits
		s := edits[0].source
		_, got, _ := strings.Cut(s.edited(s.file.FileStart, s.file.FileEnd, edits), "A reason.")
		if withoutSpace(got) != withoutSpace(c.want+"}") {
			t.Errorf("%q turns %q into %q; want %q", c.marker, c.code, got, c.want)
		}
	}
}

func withoutSpace(code string) string { return strings.Join(strings.Fields(code), "") }

func TestMistakesInMarkersAreNamed(t *testing.T) {
	for _, c := range []struct{ code, want string }{
		{"//plant:x remove\na()", "p.go:4:1: write NAME and one of"},
		{"//plant:x arg2 = 0\na(1)", "has no arg2"},
		{"//plant:x arg1 = 0\nif a {\nb(1)\n}", "has no arg1"},
		{"//plant:x drop arg1\na(1)", "one of several"},
		{"//plant:x drop\n\na()", "no code begins"},
		{"a() //plant:x drop\nb()", "a line of its own"},
		{"//plant:x,y drop\na()", "no bug is called y"},
		{"a()", "x () has no marker"},
		{"//plant:x drop\n//plant:x arg1 = 0\na(1)", "change the same code"},
		{"}\nfunc g(_ int) {\n//plant:x drop\na()", "name its receiver and all its parameters"},
	} {
		if _, err := planted("p.go", inFunction(c.code), "x"); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gives %v; want %q", c.code, err, c.want)
		}
	}
}

func TestOneProgramHasEachBugAloneOrNone(t *testing.T) {
	const program = `package main

import "fmt"

type sum struct {
	//plant:counts before calls int
	base int
}

func (s *sum) of(values ...int) (total int) {
	//plant:counts before s.calls++; total = s.calls * 100
	//plant:no-* drop
	total += s.base
	for _, v := range values {
		//plant:doubles value = 2 * $
		total += v
	}
	return total
}

func show[T any](v T) {
	//plant:no-base-in-hex instead fmt.Printf("%#x", v)
	fmt.Print(v)
}

func main() { show((&sum{base: 10}).of(1, 2)) }
`
	dir := t.TempDir()
	path, binary := filepath.Join(dir, "main.go"), filepath.Join(dir, "program")
	bugs := assert.Must(planted(path, program, "counts", "doubles", "no-base", "no-base-in-hex"))
	assert.NoError(os.WriteFile(path, []byte(mutate(bugs)[path]), 0o600))
	if out, err := exec.Command("go", "build", "-o", binary, path).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for name, want := range map[string]string{"": "13", "counts": "113", "doubles": "16", "no-base": "3", "no-base-in-hex": "0x3"} {
		cmd := exec.Command(binary)
		cmd.Env = []string{bugVariable + "=" + name}
		if got := string(assert.Must(cmd.Output())); got != want {
			t.Errorf("with the bug %q, the program prints %s; want %s", name, got, want)
		}
	}
}

// A constant cannot be switched, so its bug would be on for every other bug in its build.
func TestBugInAConstantIsBuiltAlone(t *testing.T) {
	text := inFunction("//plant:x drop\na()") + "\n//plant:y value = 2\nconst c = 1\n\n//plant:z before var v int\nvar w int\n"
	builds := byBuild(assert.Must(planted("p.go", text, "x", "y", "z")))
	if len(builds[sharedBuild]) != 2 || len(builds["only-y"]) != 1 {
		t.Errorf("the builds are %v", builds)
	}
}
