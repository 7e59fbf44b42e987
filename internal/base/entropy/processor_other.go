//go:build !amd64

package entropy

func fromProcessor() uint64 { return 0 }
