//go:build !linux

package queue

import (
	"errors"
	"runtime"
)

// Cores returns a number for each core. Only Linux can pin a job, so here they just limit how many run at once.
func Cores() ([]int, error) { return make([]int, runtime.NumCPU()), nil }

func confineThread(_, _ []int, ownNetwork bool) error {
	if ownNetwork {
		return errors.New("only Linux has network namespaces")
	}
	return nil
}
