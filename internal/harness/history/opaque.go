package history

// adoptWriteVersions gives each observed row the version of the write that it shows, for a key whose copies
// have different versions of one row. A write of Unknown outcome has a version afterwards only if it was observed.
func (c *keyChecker) adoptWriteVersions() {
	var unknownVersions map[*Operation]Version
	for index := range c.operations {
		observation := &c.operations[index]
		if !observation.showsRow() {
			continue
		}
		if write := c.findWrite(observation.Value.Last); write != nil && write.Outcome == Unknown {
			if unknownVersions == nil {
				unknownVersions = map[*Operation]Version{}
			}
			if lowest := unknownVersions[write]; write.Version != 0 {
				unknownVersions[write] = write.Version
			} else if lowest == 0 || observation.Version < lowest {
				unknownVersions[write] = observation.Version
			}
		}
	}
	for _, write := range c.writes {
		if write.Outcome == Unknown {
			write.Version = unknownVersions[write]
		}
	}
	for index := range c.operations {
		if observation := &c.operations[index]; observation.showsRow() {
			observation.Version = PreloadedVersion
			if write := c.findWrite(observation.Value.Last); write != nil {
				observation.Version = write.Version
			}
		}
	}
}
