package main

import (
	"fmt"
	"os"
	"os/exec"
)

// useOwnCache keeps all later builds out of the user's build cache. The bugs compile to gigabytes that are of no use after
// the next edit, and Go keeps them for five days. If dir is empty it makes a cache, which remove then deletes.
func useOwnCache(dir string) (remove func(), err error) {
	if dir != "" {
		return func() {}, os.Setenv("GOCACHE", dir)
	}
	dir, err = os.MkdirTemp("", "planted-cache")
	if err != nil {
		return nil, err
	}
	remove = func() { os.RemoveAll(dir) }
	if err := os.Setenv("GOCACHE", dir); err != nil {
		remove()
		return nil, err
	}
	// Otherwise the first bugs would each compile the standard library, side by side.
	if out, err := exec.Command("go", "build", "-o", os.DevNull, self).CombinedOutput(); err != nil {
		remove()
		return nil, fmt.Errorf("%w\n%s", err, out)
	}
	return remove, nil
}
