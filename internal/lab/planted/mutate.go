package main

import (
	"errors"
	"fmt"
	"go/ast"
	"path/filepath"
	"slices"
	"strings"
)

// bugVariable is the environment variable that turns on one bug of a build. Child processes inherit it.
const bugVariable = "PLANTED_BUG"

// sharedBuild names the build that has every bug which can be turned off.
const sharedBuild = "shared"

// mutate returns the sources that some bugs change, by path.
//
// One build serves many bugs. A function with markers gets a copy for each of their bugs, and begins by calling the
// copy that bugVariable names, if there is one. An edit outside functions cannot be switched, so it is simply made.
func mutate(bugs []bug) map[string]string {
	sources := map[*source]bool{}
	for _, b := range bugs {
		for _, e := range b.edits {
			sources[e.source] = true
		}
	}
	mutated := map[string]string{}
	for s := range sources {
		mutated[s.path] = s.mutate(bugs)
	}
	return mutated
}

func (s *source) mutate(bugs []bug) string {
	// The files of a package cannot share a declaration, so each has a variable of its own.
	chosen := fmt.Sprintf("planted%x", filepath.Base(s.path))
	edits := []edit{s.replace(s.file.Name.End(), s.file.Name.End(), `; import plantedOS "os"`)}
	copies := fmt.Sprintf("\nvar %s = plantedOS.Getenv(%q)\n", chosen, bugVariable)
	for i, b := range bugs {
		var copied []*ast.FuncDecl
		for _, e := range b.edits {
			switch f := e.function(); {
			case e.source != s || slices.Contains(copied, f):
			case f != nil:
				copied = append(copied, f)
				name := fmt.Sprintf("planted%d%s", i, f.Name)
				call := fmt.Sprintf(" if %s == %q { %s };", chosen, b.name, forwardTo(name, f))
				edits = append(edits, s.replace(f.Body.Lbrace+1, f.Body.Lbrace+1, call))
				copies += s.copyOf(f, name, b.edits)
			case !slices.Contains(edits, e):
				edits = append(edits, e)
			}
		}
	}
	return s.edited(s.file.FileStart, s.file.FileEnd, edits) + copies
}

// copyOf returns a function under another name, and edited. Errors and stack traces give the lines of the original.
func (s *source) copyOf(f *ast.FuncDecl, name string, edits []edit) string {
	return fmt.Sprintf("\n//line :%d:1\n%s%s%s}\n",
		s.lines.Line(f.Pos()), s.between(f.Pos(), f.Name.Pos()), name, s.edited(f.Name.End(), f.Body.Rbrace, edits))
}

// forwardTo returns statements that call a copy of f with f's receiver and arguments, and return its results.
func forwardTo(name string, f *ast.FuncDecl) string {
	if f.Recv != nil {
		name = names(f.Recv) + "." + name
	}
	if f.Type.TypeParams != nil {
		name += "[" + names(f.Type.TypeParams) + "]"
	}
	call := name + "(" + names(f.Type.Params) + ")"
	if f.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

// checkSwitchable fails if the edit is in a function that could not pass on all its arguments to a copy.
func (e edit) checkSwitchable() error {
	f := e.function()
	if f == nil {
		return nil
	}
	fields := f.Type.Params.List
	if f.Recv != nil {
		fields = slices.Concat(f.Recv.List, fields)
	}
	for _, field := range fields {
		if len(field.Names) == 0 || slices.ContainsFunc(field.Names, func(name *ast.Ident) bool { return name.Name == "_" }) {
			return errors.New("a function with a marker must name its receiver and all its parameters")
		}
	}
	return nil
}

// names lists parameters as arguments.
func names(parameters *ast.FieldList) string {
	var list []string
	for _, field := range parameters.List {
		for _, name := range field.Names {
			list = append(list, name.Name)
		}
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			return strings.Join(list, ", ") + "..."
		}
	}
	return strings.Join(list, ", ")
}

// function returns the function whose body the edit changes, or nil.
func (e edit) function() *ast.FuncDecl {
	start := e.source.lines.Pos(e.start)
	for _, declaration := range e.source.file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Body != nil && f.Body.Pos() < start && start < f.Body.End() {
			return f
		}
	}
	return nil
}

// changesDeclaration reports whether the bug needs a build of its own, as one that changes a constant does. A field,
// variable or import that it only adds does nothing while the bug is off.
func (b bug) changesDeclaration() bool {
	return slices.ContainsFunc(b.edits, func(e edit) bool { return e.function() == nil && e.start != e.end })
}

// byBuild sorts bugs into those that can be compiled together, by the name of their build.
func byBuild(bugs []bug) map[string][]bug {
	builds := map[string][]bug{}
	for _, b := range bugs {
		builds[b.buildName()] = append(builds[b.buildName()], b)
	}
	return builds
}

func (b bug) buildName() string {
	if b.changesDeclaration() {
		return "only-" + b.name
	}
	return sharedBuild
}
