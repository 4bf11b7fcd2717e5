// Package residency reports the process's resident memory.
package residency

import (
	"fmt"
	"os"
)

// ReadBytes returns the size of the resident set, or 0 on a system that does not report it.
func ReadBytes() int64 {
	var sizePages, residentPages int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &sizePages, &residentPages)
	return residentPages * int64(os.Getpagesize())
}
