package built

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTestsThatAskAtOnceShareOneBuild(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	var builds atomic.Int32
	var tests sync.WaitGroup
	for range 8 {
		tests.Go(func() {
			path, err := Once(t.TempDir(), "bin/program", func(path string) error {
				builds.Add(1)
				return os.WriteFile(path, []byte("whole"), 0o600)
			})
			if got, _ := os.ReadFile(path); err != nil || string(got) != "whole" {
				t.Errorf("Once gave a program of %q, %v", got, err)
			}
		})
	}
	tests.Wait()
	if builds.Load() != 1 {
		t.Errorf("it was built %d times", builds.Load())
	}
}

func TestWhatAFailedBuildLeftIsGivenToNobody(t *testing.T) {
	t.Setenv(Variable, t.TempDir())
	broken := errors.New("the linker died")
	for range 2 {
		_, err := Once("", "program", func(path string) error { return errors.Join(os.WriteFile(path, []byte("half"), 0o600), broken) })
		if !errors.Is(err, broken) {
			t.Fatalf("Once = %v; want %v", err, broken)
		}
	}
}
