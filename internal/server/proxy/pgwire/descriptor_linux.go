package pgwire

import (
	"syscall"
	"unsafe"
)

// The sockets never block, so these calls bypass the scheduler. recvfrom and sendto also bypass the file layer.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transfer(syscall.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transfer(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
}

func transfer(call, descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(
		call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
