package entropy

import "golang.org/x/sys/cpu"

var hasGenerator = cpu.X86.HasRDRAND

func generate() (n uint64, ok bool)
