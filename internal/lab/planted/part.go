package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"strconv"
	"strings"
)

// part is the piece of code that a marker changes.
type part struct {
	node     ast.Node
	list     []ast.Node  // The terms, arguments or fields that the node is one of, if any.
	operator token.Token // What joins the list, if it is of terms.
}

// firstOn returns the outermost statement, declaration or expression that begins on a line.
func (s *source) firstOn(line int) (first part) {
	ast.Inspect(s.file, func(n ast.Node) bool {
		if first.node == nil && n != nil && s.lines.Line(n.Pos()) == line {
			first.node = n
		}
		return first.node == nil
	})
	return first
}

// follow goes down a path of steps, such as "term2.arg1". Each step takes the outermost match, and enters no body that
// has lines of its own.
func (s *source) follow(p part, path string) (part, error) {
	if p.node == nil {
		return p, errors.New("no code begins on the line below this marker")
	}
	for step := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '.' }) {
		var next part
		ast.Inspect(p.node, func(n ast.Node) bool {
			_, isStatement := n.(ast.Stmt)
			if next.node != nil || isStatement && s.lines.Line(n.Pos()) != s.lines.Line(p.node.Pos()) {
				return false
			}
			next = child(n, step)
			return true
		})
		if next.node == nil {
			return p, fmt.Errorf("the code below this marker has no %s", path)
		}
		p = next
	}
	return p, nil
}

// child returns the child of n that a step names, or the zero part.
func child(n ast.Node, step string) part {
	kind := strings.TrimRight(step, "0123456789")
	var p part
	switch n := n.(type) {
	case *ast.IfStmt:
		p.list = when(kind == "cond", n.Cond)
	case *ast.ForStmt:
		p.list = when(kind == "cond", n.Cond)
	case *ast.CaseClause:
		p.list = when(kind == "cond", n.List...)
	case *ast.AssignStmt:
		p.list = when(kind == "value", n.Rhs...)
	case *ast.ReturnStmt:
		p.list = when(kind == "value", n.Results...)
	case *ast.ValueSpec:
		p.list = when(kind == "value", n.Values...)
	case *ast.RangeStmt:
		p.list = when(kind == "value", n.X)
	case *ast.KeyValueExpr:
		p.list = when(kind == "value", n.Value)
	case *ast.CallExpr:
		p.list = when(kind == "arg", n.Args...)
	case *ast.BinaryExpr:
		p.list, p.operator = when(kind == "term", terms(n, n.Op)...), n.Op
	case *ast.CompositeLit:
		return field(n, step)
	}
	number, _ := strconv.Atoi(step[len(kind):])
	if i := max(number, 1) - 1; i < len(p.list) {
		p.node = p.list[i]
	}
	return p
}

// field returns the key and value of a literal's field.
func field(literal *ast.CompositeLit, name string) part {
	for _, element := range literal.Elts {
		if pair, ok := element.(*ast.KeyValueExpr); ok && fmt.Sprint(pair.Key) == name {
			return part{node: pair, list: when(true, literal.Elts...)}
		}
	}
	return part{}
}

// terms returns a, b and c for "a && b && c", and likewise for any other operator.
func terms(e ast.Expr, operator token.Token) []ast.Expr {
	if binary, ok := e.(*ast.BinaryExpr); ok && binary.Op == operator {
		return append(terms(binary.X, operator), binary.Y)
	}
	return []ast.Expr{e}
}

func when(wanted bool, expressions ...ast.Expr) (nodes []ast.Node) {
	if !wanted {
		return nil
	}
	for _, e := range expressions {
		nodes = append(nodes, e)
	}
	return nodes
}
