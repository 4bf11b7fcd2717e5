// Package residency reports the process's resident memory.
package residency

import (
	"fmt"
	"os"
)

// ReadBytes returns the resident set, and the part of it that is mapped from files. Both are 0 on a system that does not report them.
func ReadBytes() (totalBytes, fileBytes int64) {
	var sizePages, residentPages, filePages int64
	text, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(text), &sizePages, &residentPages, &filePages)
	return residentPages * int64(os.Getpagesize()), filePages * int64(os.Getpagesize())
}
