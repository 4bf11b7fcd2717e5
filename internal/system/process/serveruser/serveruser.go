// Package serveruser chooses the user of a local PostgreSQL or OpenSearch server, neither of which runs as root.
package serveruser

import (
	"errors"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// GetCredential returns the user nobody if this process is root, and otherwise nil.
func GetCredential() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, err
	}
	userID, userErr := strconv.Atoi(nobody.Uid)
	groupID, groupErr := strconv.Atoi(nobody.Gid)
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}, errors.Join(userErr, groupErr)
}
