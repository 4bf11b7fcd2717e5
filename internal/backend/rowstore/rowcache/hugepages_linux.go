package rowcache

import "golang.org/x/sys/unix"

// adviseHugePages saves a TLB miss on nearly every access. The cache works without it.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
