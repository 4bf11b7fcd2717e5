package search

import (
	"maps"
	"slices"
	"sync"
)

// snapshot keeps the files of one view open.
type snapshot struct {
	partition *partition
	whole     *view
	release   func()
}

func (p *partition) openSnapshot() (*snapshot, error) {
	whole, err := p.acquireView()
	if err != nil {
		return nil, err
	}
	return &snapshot{partition: p, whole: whole, release: sync.OnceFunc(whole.release)}, nil
}

func (s *snapshot) Index() uint64 { return s.whole.appliedIndex }

func (s *snapshot) Close() error {
	s.release()
	return nil
}

// sendFile passes each segment of file to send, once all its bytes are verified.
func (p *partition) sendFile(file *segmentFile, send func([]byte) error) error {
	buffer := segmentBuffers.Get().(*[]byte)
	defer segmentBuffers.Put(buffer)
	for _, stored := range file.segments {
		if _, err := stored.Load(buffer); err != nil {
			return p.checkStorage(err)
		}
		if err := send(*buffer); err != nil {
			return err
		}
	}
	return nil
}

// installManifest replaces the replica's state, durably. files has m's open files.
func (p *partition) installManifest(m *manifest, files map[uint64]*segmentFile) error {
	restored, err := p.buildIndex(m, files)
	if err != nil {
		return err
	}
	defer restored.dropAll()
	p.manifestMutex.Lock()
	defer p.manifestMutex.Unlock()
	if err := p.writeManifest(m, files); err != nil {
		p.fail(err)
		return err
	}
	return p.runLocked(func() error {
		p.index.dropAll()
		p.index, restored = restored, index{}
		p.state, p.appliedIndex = &m.state, m.appliedIndex
		p.layout.Store(m.layout)
		p.publishChange()
		p.mergeSignal.Notify()
		return nil
	})
}

// renumberFiles calls createFile for each file of another replica's manifest, in order of number.
// It adds the results to files, and gives m their numbers.
func renumberFiles(m *manifest, files map[uint64]*segmentFile, createFile func(uint64) (*segmentFile, error)) error {
	listedByFile := map[uint64][]*listedSegment{}
	for _, listed := range m.runs {
		for i := range listed {
			listedByFile[listed[i].fileNumber] = append(listedByFile[listed[i].fileNumber], &listed[i])
		}
	}
	for _, number := range slices.Sorted(maps.Keys(listedByFile)) {
		file, err := createFile(number)
		if err != nil {
			return err
		}
		files[file.number] = file
		for _, listed := range listedByFile[number] {
			listed.fileNumber = file.number
		}
	}
	return nil
}
