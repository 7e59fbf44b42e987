package main

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// markerPrefix begins a marker. CONTRIBUTING.md describes the rest.
const markerPrefix = "//plant:"

var markerSyntax = regexp.MustCompile(`^([a-z0-9,*-]+) (?:drop(?: (\S+))?|(before|after|instead|import) (.+)|(\S+) = (.+))$`)

// source is a parsed file of the product.
type source struct {
	path  string
	text  string
	file  *ast.File
	lines *token.File
}

// edit replaces the bytes from start to end of a source.
type edit struct {
	source     *source
	start, end int
	text       string
}

// marker is an edit, and the bugs that it belongs to.
type marker struct {
	edit
	names []string // A name that ends in * stands for all that begin with the rest of it.
}

// findMarkers returns the markers in all Go files under root.
func findMarkers(root string) (markers []marker, err error) {
	var mistakes error
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "experiments", "planted", "testdata"}, entry.Name()):
			return filepath.SkipDir
		case filepath.Ext(path) != ".go":
			return nil
		}
		text, err := os.ReadFile(path)
		if err != nil || !strings.Contains(string(text), markerPrefix) {
			return err
		}
		s, err := parseSource(path, string(text))
		if err != nil {
			return err
		}
		found, err := s.markers()
		markers, mistakes = append(markers, found...), errors.Join(mistakes, err)
		return nil
	})
	return markers, errors.Join(err, mistakes)
}

func parseSource(path, text string) (*source, error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, text, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	return &source{path, text, file, files.File(file.Pos())}, nil
}

func (s *source) markers() (markers []marker, mistakes error) {
	for _, group := range s.file.Comments {
		for _, comment := range group.List {
			text, isMarker := strings.CutPrefix(comment.Text, markerPrefix)
			if !isMarker {
				continue
			}
			e, err := s.interpret(text, s.lines.Line(group.End())+1)
			if err == nil {
				err = e.checkSwitchable()
			}
			if !s.beginsLine(comment) {
				err = errors.New("a marker needs a line of its own, above the code that it changes")
			}
			if err != nil {
				mistakes = errors.Join(mistakes, fmt.Errorf("%s: %w", s.lines.Position(comment.Pos()), err))
				continue
			}
			names, _, _ := strings.Cut(text, " ")
			markers = append(markers, marker{e, strings.Split(names, ",")})
		}
	}
	return markers, mistakes
}

func (s *source) beginsLine(n ast.Node) bool {
	return strings.TrimSpace(s.between(s.lines.LineStart(s.lines.Line(n.Pos())), n.Pos())) == ""
}

// interpret applies a marker to the code that begins on a line.
func (s *source) interpret(text string, line int) (edit, error) {
	match := markerSyntax.FindStringSubmatch(text)
	if match == nil {
		return edit{}, errors.New("write NAME and one of: drop, drop PART, PART = CODE, before CODE, after CODE, instead CODE, import \"PATH\"")
	}
	path, verb, code := cmp.Or(match[2], match[5]), match[3], cmp.Or(match[4], match[6])
	p, err := s.follow(s.firstOn(line), path)
	if err != nil {
		return edit{}, err
	}
	if field, isField := p.node.(*ast.KeyValueExpr); isField && match[5] != "" {
		p = part{node: field.Value}
	}
	old := s.between(p.node.Pos(), p.node.End())
	if _, isExpression := p.node.(ast.Expr); isExpression {
		old = "(" + old + ")"
	}
	changed := strings.ReplaceAll(code, "$", old)
	switch {
	case code == "":
		return s.drop(p, old)
	case verb == "import":
		return s.addImport(code), nil
	case verb == "before":
		return s.replace(p.node.Pos(), p.node.Pos(), changed+"; "), nil
	case verb == "after":
		return s.replace(p.node.End(), p.node.End(), "; "+changed), nil
	case verb == "instead":
		return s.replace(p.node.Pos(), p.node.End(), changed), nil
	case code == "true" || code == "false":
		return s.force(p, old, code == "true"), nil
	}
	return s.replace(p.node.Pos(), p.node.End(), "("+changed+")"), nil
}

// force gives a condition a fixed value. The old one stays, though it is never evaluated, so that no variable is left unused.
func (s *source) force(p part, old string, value bool) edit {
	if value {
		return s.replace(p.node.Pos(), p.node.End(), "(true || "+old+")")
	}
	return s.replace(p.node.Pos(), p.node.End(), "(false && "+old+")")
}

func (s *source) drop(p part, old string) (edit, error) {
	i := slices.Index(p.list, p.node)
	_, isStatement := p.node.(ast.Stmt)
	switch {
	case isStatement:
		return s.replace(p.node.Pos(), p.node.End(), "if false { "+old+" }"), nil
	case p.operator == token.LAND || p.operator == token.LOR:
		return s.force(p, old, p.operator == token.LAND), nil
	case i > 0:
		return s.replace(p.list[i-1].End(), p.node.End(), ""), nil
	case len(p.list) > 1:
		return s.replace(p.node.Pos(), p.list[1].Pos(), ""), nil
	}
	return edit{}, errors.New("only a statement can be dropped, or one of several terms, arguments or fields")
}

// addImport imports a package, unless the file already does.
func (s *source) addImport(quotedPath string) edit {
	e := s.replace(s.file.Name.End(), s.file.Name.End(), "")
	if !slices.ContainsFunc(s.file.Imports, func(i *ast.ImportSpec) bool { return i.Path.Value == quotedPath }) {
		e.text = "; import " + quotedPath
	}
	return e
}

func (s *source) between(from, to token.Pos) string {
	return s.text[s.lines.Offset(from):s.lines.Offset(to)]
}

func (s *source) replace(from, to token.Pos, text string) edit {
	return edit{s, s.lines.Offset(from), s.lines.Offset(to), text}
}

// edited returns the text between two positions, with those of the edits that lie there.
func (s *source) edited(from, to token.Pos, edits []edit) string {
	var out strings.Builder
	done, end := s.lines.Offset(from), s.lines.Offset(to)
	for _, e := range slices.SortedStableFunc(slices.Values(edits), func(a, b edit) int { return cmp.Or(a.start-b.start, a.end-b.end) }) {
		if e.source != s || e.start < s.lines.Offset(from) || e.end > end {
			continue
		}
		out.WriteString(s.text[done:e.start] + e.text)
		done = e.end
	}
	return out.String() + s.text[done:end]
}

func (e edit) overlaps(other edit) bool {
	return e.source == other.source && e.start < other.end && other.start < e.end
}

func (e edit) position() token.Position { return e.source.lines.Position(e.source.lines.Pos(e.start)) }
