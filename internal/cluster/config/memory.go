package config

const (
	// BaseMemory is the part of a node's budget that sizes no cache: the executable, the runtime, connections and fixed buffers.
	BaseMemory ByteSize = 128 << 20
	// minMemoryPerShare is the least that each of a row store, an index and a splitter needs beyond BaseMemory.
	minMemoryPerShare ByteSize = 128 << 20
)

// CountMemoryShares returns how many of a row store, an index and a splitter the node has. They divide its budget equally.
func (n *Node) CountMemoryShares() int {
	count := 0
	for _, hasShare := range []bool{n.HasRole(RoleSource) || n.HasRole(RoleShard), n.HasRole(RoleSearch), n.HasRole(RoleSplitter)} {
		if hasShare {
			count++
		}
	}
	return count
}

// GetMinMemory returns the least budget that the node keeps under load.
func (n *Node) GetMinMemory() ByteSize {
	return BaseMemory + ByteSize(max(n.CountMemoryShares(), 1))*minMemoryPerShare
}

// validateMemory refuses a budget that the node with the most shares would exceed under load.
func (c *Config) validateMemory() error {
	var largest *Node
	for i := range c.Nodes {
		if largest == nil || c.Nodes[i].CountMemoryShares() > largest.CountMemoryShares() {
			largest = &c.Nodes[i]
		}
	}
	if largest == nil {
		return nil
	}
	if minimum := largest.GetMinMemory(); c.Memory < minimum {
		return newKeyError("memory", "is %s, and must be at least %s for node %s with the roles %v", c.Memory, minimum, largest.Name, largest.Roles)
	}
	return nil
}
