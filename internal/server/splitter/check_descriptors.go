package splitter

import "github.com/tablesplit/tablesplit/internal/server/admin"

const (
	// comfortableDescriptorLimit admits several thousand clients beside the files of a large table.
	comfortableDescriptorLimit = 16000
	descriptorFix              = "raise the limit (LimitNOFILE in the systemd unit, or `ulimit -n`) and restart the node"
)

// checkDescriptors reports the node that has refused clients, or else the one with the lowest limit.
func checkDescriptors(nodes []nodeObservation) admin.Finding {
	var lowest *nodeObservation
	for i, node := range nodes {
		if node.RefusedClientCount > 0 {
			return newFinding("descriptors", admin.SeverityFailure, descriptorFix,
				"node %s has refused %d connections: its limit of %d file descriptors admits %d from clients",
				node.Name, node.RefusedClientCount, node.DescriptorLimit, node.MaxClientCount)
		}
		if node.DescriptorLimit > 0 && (lowest == nil || node.DescriptorLimit < lowest.DescriptorLimit) {
			lowest = &nodes[i]
		}
	}
	if lowest == nil {
		return newFinding("descriptors", admin.SeverityWarning, "start the nodes", "no node reports its descriptor limit")
	}
	finding := newFinding("descriptors", admin.SeverityOK, "",
		"the lowest limit is %d file descriptors on node %s, which admits %d connections from clients",
		lowest.DescriptorLimit, lowest.Name, lowest.MaxClientCount)
	if lowest.DescriptorLimit < comfortableDescriptorLimit {
		finding.Severity, finding.Fix = admin.SeverityWarning, descriptorFix
	}
	return finding
}
