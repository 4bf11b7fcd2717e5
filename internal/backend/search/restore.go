package search

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	// incomingName is the directory of the received files, each named by its digest.
	// It exists while the replica is partial.
	incomingName       = "incoming"
	restoreWorkerCount = 4
	// maxDonorWait bounds the wait for a donor that is down.
	maxDonorWait = time.Minute
)

// restoreState is the progress of a restore. Each round takes a donor's current manifest and fetches the listed files
// that are not here yet, so it repeats only what the donor has merged meanwhile.
type restoreState struct {
	isPartial atomic.Bool
	// Replicas merge independently, so another donor would start over. The restore therefore waits for donorName
	// after progressTime, for as long as its rounds took.
	donorName    string
	progressTime time.Time
	duration     time.Duration
}

// IsPartial implements replication.IncrementalStateMachine.
func (p *partition) IsPartial() bool { return p.restore.isPartial.Load() }

func (d *directory) getIncomingPath(name string) string {
	return d.fs.PathJoin(d.path, incomingName, name)
}

// RunRestoreRound implements replication.IncrementalStateMachine.
func (p *partition) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	s, start := &p.restore, time.Now()
	if donor.NodeName() != s.donorName {
		if time.Since(s.progressTime) < min(s.duration, maxDonorWait) {
			return failure.New(failure.Unavailable, "search/%d waits for node %s, whose files it has", p.number,
				s.donorName)
		}
		s.donorName, s.duration = donor.NodeName(), 0
	}
	m, digests, err := p.fetchListing(ctx, donor)
	if err != nil {
		return err
	}
	missing, err := p.prepareIncoming(digests)
	if err != nil {
		return p.checkWrite(err)
	}
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(restoreWorkerCount)
	// The files with low numbers are the oldest, and the least likely to be merged soon.
	for isFirst := true; len(missing) > 0 && (isFirst || time.Since(start) < donor.RoundDuration()); isFirst = false {
		number := missing[0]
		missing = missing[1:]
		workers.Go(func() error { return p.fetchFile(workerCtx, donor, number, digests[number]) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	if len(missing) > 0 {
		s.progressTime, s.duration = time.Now(), s.duration+time.Since(start)
		return nil
	}
	s.duration = 0
	return p.checkWrite(p.installIncoming(m, digests))
}

// checkWrite stops the replica if err, which is from its own disk, is not nil.
func (p *partition) checkWrite(err error) error {
	if err != nil && p.ctx.Err() == nil {
		p.fail(err)
	}
	return err
}

// fetchListing returns the donor's manifest, and the digest of each file by number.
func (p *partition) fetchListing(ctx context.Context, donor replication.Donor) (*manifest, map[uint64]string, error) {
	var data []byte
	if err := donor.Fetch(ctx, nil, func(item []byte) error {
		data = append(data, item...)
		return nil
	}); err != nil {
		return nil, nil, err
	}
	in, digests := wire.NewReader(data), map[uint64]string{}
	for range in.Count(2) {
		number := in.Uvarint()
		digests[number] = fmt.Sprintf("%x", in.Bytes())
	}
	m, err := p.decodeManifest(in.Rest())
	return m, digests, errors.Join(in.Err(), err)
}

// prepareIncoming deletes every file that is not in digests, and returns the numbers of those that are missing.
func (p *partition) prepareIncoming(digests map[uint64]string) ([]uint64, error) {
	d := p.directory
	if !p.restore.isPartial.Swap(true) || p.AppliedIndex() > 0 {
		if err := p.discardIndex(); err != nil {
			return nil, err
		}
	}
	numbers := map[string]uint64{}
	for number, digest := range digests {
		numbers[digest] = number
	}
	names, err := d.fs.List(d.getPath(incomingName))
	for _, name := range names {
		if _, isListed := numbers[name]; !isListed {
			err = errors.Join(err, d.fs.Remove(d.getIncomingPath(name)))
		}
		delete(numbers, name)
	}
	return slices.Sorted(maps.Values(numbers)), err
}

// discardIndex empties the replica, and moves its files to the incoming directory. Those of chunks are equal on
// every replica.
func (p *partition) discardIndex() error {
	d, options := p.directory, &p.engine.options
	if err := fsutil.CreateDirectory(d.fs, d.getPath(incomingName)); err != nil {
		return err
	}
	if err := p.readView(func(whole *view) (err error) {
		_, files := newManifest(whole)
		for number, file := range files {
			if path := d.getIncomingPath(fmt.Sprintf("%x", file.computeDigest())); !fsutil.Exists(d.fs, path) {
				err = errors.Join(err, vfs.LinkOrCopy(d.fs, d.getSegmentPath(number), path))
			}
		}
		return err
	}); err != nil {
		return err
	}
	state := change.NewState(change.NoLog, change.ListShards(options.ShardCount, p.number, options.PartitionCount))
	return p.installManifest(&manifest{layout: p.engine.layout, state: *state}, nil)
}

func (p *partition) fetchFile(ctx context.Context, donor replication.Donor, number uint64, digest string) error {
	fs, path := p.directory.fs, p.directory.getIncomingPath(digest)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return p.checkWrite(err)
	}
	var request wire.Writer
	request.Uvarint(number)
	err = donor.Fetch(ctx, request.Buffer, func(item []byte) error {
		_, err := file.Write(item)
		return p.checkWrite(err)
	})
	if err = errors.Join(err, p.checkWrite(errors.Join(file.Sync(), file.Close()))); err != nil {
		return err
	}
	return p.checkWrite(errors.Join(fs.Rename(path+".new", path), fsutil.SyncDirectory(fs, fs.PathDir(path))))
}

// installIncoming makes m, whose files are all received, the replica's state.
func (p *partition) installIncoming(m *manifest, digests map[uint64]string) error {
	d, files := p.directory, map[uint64]*segmentFile{}
	defer releaseFiles(files)
	err := renumberFiles(m, files, func(number uint64) (*segmentFile, error) {
		return d.linkSegmentFile(d.getIncomingPath(digests[number]), m.layout)
	})
	if err == nil {
		err = p.installManifest(m, files)
	}
	if err == nil {
		err = fsutil.Remove(d.fs, d.getPath(incomingName))
	}
	p.restore.isPartial.Store(err != nil)
	return err
}
