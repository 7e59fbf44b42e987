//go:build !amd64 && !(linux && arm64)

package entropy

var hasGenerator = false

func generate() (n uint64, ok bool) { return 0, false }
