package config

import (
	"strings"
	"testing"
)

func TestMinimumMemoryDependsOnTheRoles(t *testing.T) {
	for minimum, roles := range map[ByteSize][]Role{
		256 << 20: {RoleSource, RoleShard, RoleController}, 384 << 20: {RoleShard, RoleSearch}, 512 << 20: Roles,
	} {
		cluster := &Config{Nodes: []Node{{Name: "small", Roles: []Role{RoleGateway}}, {Name: "large", Roles: roles}}}
		cluster.Memory = minimum
		if err := cluster.validateMemory(); err != nil {
			t.Errorf("the roles %v are refused with %s: %v", roles, minimum, err)
		}
		cluster.Memory--
		if err := cluster.validateMemory(); err == nil || !strings.Contains(err.Error(), "at least "+minimum.String()+" for node large") {
			t.Errorf("the roles %v give %v with one byte less than %s", roles, err, minimum)
		}
	}
}
