package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// summaryStepsPerFlush sets the bytes of entries in one summary, as a fraction of Options.FlushLogBytes.
const summaryStepsPerFlush = 4

// maxSummaryDelayTicks is how long the log may exceed its limit because its summaries are not written yet.
const maxSummaryDelayTicks = 20 * electionTicks

const summaryNameFormat = "%020d-%020d"

// summaryFile holds the checksummed summary of the entries in (after, through].
type summaryFile struct {
	after, through uint64
	byteCount      int64
}

// summaryStore has the summaries of the entries that a group compacted while a member lacked them. They are
// much smaller than the entries, and let that member fetch only what changed. A group whose members are all
// current writes none. The files are not synced: without one, the member copies the whole state.
type summaryStore struct {
	fs        vfs.FS
	directory string
	isWriting atomic.Bool
	// withinLimitTick is when the summaries last covered the entries beyond the log's limit. It belongs to the loop.
	withinLimitTick int64

	mutex sync.Mutex
	// files is in order of index, and may have gaps.
	files []summaryFile
}

func (h *Host) openSummaryStore(group uint32) *summaryStore {
	fs := h.options.FS
	s := &summaryStore{fs: fs, directory: fs.PathJoin(h.options.Directory, fmt.Sprint("summaries-", group))}
	names, _ := fs.List(s.directory) // It is created with the first file.
	slices.Sort(names)
	for _, name := range names {
		var file summaryFile
		if _, err := fmt.Sscanf(name, summaryNameFormat, &file.after, &file.through); err != nil {
			continue
		}
		if info, err := fs.Stat(s.formatPath(file)); err == nil {
			file.byteCount = info.Size()
			s.files = append(s.files, file)
		}
	}
	return s
}

func (s *summaryStore) formatPath(file summaryFile) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf(summaryNameFormat, file.after, file.through))
}

// getExtent returns the last index that has a summary, and the size of all files.
func (s *summaryStore) getExtent() (through uint64, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		through, byteCount = file.through, byteCount+file.byteCount
	}
	return through, byteCount
}

// read returns an intact summary that includes the entry after the given index.
func (s *summaryStore) read(after uint64) (summary []byte, through uint64, found bool) {
	s.mutex.Lock()
	files := s.files
	s.mutex.Unlock()
	index := slices.IndexFunc(files, func(file summaryFile) bool { return file.after <= after && after < file.through })
	if index < 0 {
		return nil, 0, false
	}
	file, err := s.fs.Open(s.formatPath(files[index]))
	if err != nil {
		return nil, 0, false
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // The checksum fails after an error.
	summary, found = stripChecksum(data)
	// A file of zeros, as after a power loss, may pass the checksum of an empty summary.
	return summary, files[index].through, found && len(summary) > 0
}

func (s *summaryStore) write(after, through uint64, summary []byte) error {
	data := appendChecksummed(nil, summary)
	added := summaryFile{after: after, through: through, byteCount: int64(len(data))}
	if err := s.fs.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := s.fs.Create(s.formatPath(added), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	s.mutex.Lock()
	s.files = append(s.files, added)
	s.mutex.Unlock()
	return errors.Join(err, file.Close())
}

// takeObsolete forgets and returns the files up to index through, and at least minCount files.
func (s *summaryStore) takeObsolete(through uint64, minCount int) (obsolete []summaryFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(minCount, len(s.files))
	for count < len(s.files) && s.files[count].through <= through {
		count++
	}
	obsolete, s.files = s.files[:count], s.files[count:]
	return obsolete
}

// destroyState deletes the summaries durably, since the group's next replica may have another history.
func (g *Group) destroyState() error {
	return errors.Join(g.machine.Destroy(), fsutil.Remove(g.summaries.fs, g.summaries.directory))
}

// summarizeEntries returns the summary of the first entries in (after, limit], and the last index that it covers.
func (g *Group) summarizeEntries(ctx context.Context, after, limit uint64) (summary []byte, through uint64, err error) {
	summarizer, isSummarizer := g.machine.(Summarizer)
	if !isSummarizer {
		return nil, 0, failure.New(failure.Truncated, "the state machine of group %d has no summaries", g.id)
	}
	through = after
	var readErr error
	iterateCommands := func(yield func(Command) bool) {
		var commands []Command
		for remainingBytes := g.host.options.FlushLogBytes / summaryStepsPerFlush; through < limit && remainingBytes >= 0; {
			entries, err := g.readCommitted(ctx, through, limit)
			commands = commands[:0]
			for i := 0; i < len(entries) && err == nil; i++ {
				commands, err = appendEntryCommands(commands, entries[i])
				remainingBytes -= computeCacheCost(entries[i])
			}
			if readErr = err; err != nil || slices.ContainsFunc(commands, func(c Command) bool { return !yield(c) }) {
				return
			}
			through += uint64(len(entries))
		}
	}
	err = admission.Run(ctx, admission.Urgent, func(work *admission.Work) (err error) {
		summary = summarizer.SummarizeCommands(func(yield func(Command) bool) {
			for command := range iterateCommands {
				if err = work.AddRow(); err != nil || !yield(command) {
					return
				}
			}
		})
		return cmp.Or(readErr, err)
	})
	return summary, through, err
}

// limitToSummarized returns how much of the log up to target may be compacted without leaving a member that lacks
// those entries with no summary of them. It starts to summarize the others. Those up to overLimit wait only briefly.
func (r *replica) limitToSummarized(target, overLimit uint64) uint64 {
	g := r.group
	if _, isSummarizer := g.machine.(Summarizer); !isSummarizer || !g.canRestoreIncrementally() {
		return target
	}
	summarized, _ := g.summaries.getExtent()
	covered := max(summarized, r.retainIndex, r.log.base.index)
	if target > covered && !g.summaries.isWriting.Swap(true) {
		// Summarizing the whole log gives few files, also for a group with a small share of it.
		limit := r.dispatchedIndex
		g.workers.Go(func() {
			defer g.summaries.isWriting.Store(false)
			err := g.writeSummaries(covered, limit)
			if err != nil && g.ctx.Err() == nil && !failure.Is(err, failure.Truncated) {
				g.logger.Warn("could not summarize the log for an absent member", "error", err)
			}
		})
	}
	if overLimit <= covered {
		g.summaries.withinLimitTick = r.loop.tick
	} else if r.loop.tick-g.summaries.withinLimitTick > maxSummaryDelayTicks {
		covered = overLimit
	}
	return min(target, covered)
}

func (g *Group) writeSummaries(after, limit uint64) error {
	for after < limit {
		summary, through, err := g.summarizeEntries(g.ctx, after, limit)
		if err == nil {
			err = g.summaries.write(after, through, summary)
		}
		if err != nil {
			return err
		}
		after = through
	}
	return nil
}

// trimSummaries deletes the summaries that no member needs, and the oldest one if the node has too many.
func (r *replica) trimSummaries(isOverLimit bool) {
	store, minCount := r.group.summaries, 0
	if isOverLimit {
		minCount = 1
	}
	if obsolete := store.takeObsolete(r.retainIndex, minCount); len(obsolete) > 0 {
		r.group.workers.Go(func() {
			for _, file := range obsolete {
				_ = store.fs.Remove(store.formatPath(file)) // The next start finds the file again.
			}
		})
	}
}
