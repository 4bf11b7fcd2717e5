package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCachedPages precedes the reuse of a file. A large write leaves folios of up to 2 MiB in the page cache.
// Each later commit would dirty a whole folio, which the kernel walks at every sync and reports as written.
func dropCachedPages(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
}
