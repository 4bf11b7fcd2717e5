package knownbugs

var knownBugs = []knownBug{
	{script: "capture/dropped-identity-index-of-virtual-table.py", dependsOnTiming: true},
	{script: "capture/later-publication-fails-updates.py", dependsOnTiming: true},
	{script: "capture/unmappable-byte-blocks-sinks.py"},
	{script: "postgresql/backup-without-fence.py", dependsOnTiming: true},
	{script: "postgresql/sink-read-goes-backward.py", dependsOnTiming: true},
	{script: "recovery/restored-finished-shard-lacks-writes.py", dependsOnTiming: true},
	{script: "upgrade/migration-skips-shards.py", dependsOnTiming: true},
}
