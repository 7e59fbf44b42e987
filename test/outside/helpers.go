package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

func those[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !keep(one) })
}

func each[T, U any](all []T, of func(T) U) (out []U) {
	for _, one := range all {
		out = append(out, of(one))
	}
	return out
}

func until(limit time.Duration, done func() bool) bool {
	for began := now(); !done(); time.Sleep(100 * time.Millisecond) {
		if now()-began > limit {
			return false
		}
	}
	return true
}

func run(input, program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	require(err == nil, "%s %v: %v\n%s", program, args, err, out)
}

// require, check and must are for the harness's own failures, which make a run invalid.
func require(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}

func check(err error) { require(err == nil, "%v", err) }

func must[T any](value T, err error) T {
	check(err)
	return value
}
