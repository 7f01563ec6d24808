package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A filterFile is a Bloom filter on the disk, of the keys that a replica had when the file was written. The store uses
// these once its keys are too many for filters in memory. The replica's filter in memory then holds only the keys that
// have been flushed since, so Pebble lacks a key only if both filters do. See journal/1087.
//
// A file is never changed, and never outlives its process, so no crash can leave one out of date. Each block has a
// checksum, and a block that cannot be read says that any key may be there. So a bad disk costs lookups, and hides no key.
//
// The file is written in one pass and with little memory, because each run of consecutive keys has a filter of its own.
type filterFile struct {
	name     string
	seed     maphash.Seed // Of the checksums.
	segments []filterSegment
	keys     int

	mu   sync.RWMutex // Readers may be on any goroutine, and may not know that the file has been replaced.
	file vfs.File     // Nil once it is closed.
}

// A filterSegment is the filter for the keys from first up to the next segment's. They are all in one section.
type filterSegment struct {
	first  []byte
	offset int64
	words  int
}

const (
	// A segment takes under 100 bytes of memory for keys of usual length, and 330 KB while it is being written.
	keysPerSegment = 1 << 15

	// After a file could not be written, none is tried for so many calls of Tend, since each try reads a replica's keys.
	pauseAfterFailedFile = 60

	// A lookup reads one block, which is so many words and a checksum.
	wordsPerBlock   = 15
	filterBlockSize = 8 * (wordsPerBlock + 1)
)

// lacks reports whether the file surely lacks a key of Pebble's. It reads at most one block.
func (f *filterFile) lacks(key []byte) bool {
	i := sort.Search(len(f.segments), func(i int) bool { return bytes.Compare(f.segments[i].first, key) > 0 }) - 1
	if i < 0 || f.segments[i].first[0] != key[0] {
		return true // It comes before all the keys of its section.
	}
	word, bits := placeInFilter(hashOf(splitDataKey(key)), f.segments[i].words)
	offset := f.segments[i].offset + int64(word/wordsPerBlock)*filterBlockSize
	var block [filterBlockSize]byte
	if !f.readBlock(block[:], offset) {
		return false
	}
	return binary.LittleEndian.Uint64(block[word%wordsPerBlock*8:])&bits != bits
}

// readBlock reports whether it has read a sound block.
func (f *filterFile) readBlock(block []byte, offset int64) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if f.file == nil {
		return false
	}
	n, _ := f.file.ReadAt(block, offset)
	words, sum := block[:8*wordsPerBlock], block[8*wordsPerBlock:]
	return n == len(block) && binary.LittleEndian.Uint64(sum) == f.checksum(words, offset)
}

// checksum covers a block's place too, so a block of another file, or from elsewhere in this one, is not accepted.
func (f *filterFile) checksum(words []byte, offset int64) uint64 {
	return maphash.Bytes(f.seed, words) + uint64(offset)
}

// A filterWriter adds keys to a new filterFile, in Pebble's order.
type filterWriter struct {
	*filterFile
	hasSpace func() bool
	size     int64
	hashes   []uint64 // Of the last segment, which has not been written yet.
	err      error
}

var errNoSpaceForFilter = errors.New("the disk is too full for a Bloom filter")

func (w *filterWriter) add(key []byte) {
	if len(w.hashes) == keysPerSegment || len(w.hashes) > 0 && w.segments[len(w.segments)-1].first[0] != key[0] {
		w.endSegment()
	}
	if len(w.hashes) == 0 {
		w.segments = append(w.segments, filterSegment{first: bytes.Clone(key), offset: w.size})
	}
	w.hashes = append(w.hashes, hashOf(splitDataKey(key)))
	w.keys++
}

func (w *filterWriter) endSegment() {
	if len(w.hashes) == 0 {
		return
	}
	words := make([]uint64, (len(w.hashes)/keysPerWord/wordsPerBlock+1)*wordsPerBlock)
	for _, hash := range w.hashes {
		word, bits := placeInFilter(hash, len(words))
		words[word] |= bits
	}
	w.hashes = w.hashes[:0]
	w.segments[len(w.segments)-1].words = len(words)

	encoded := make([]byte, 0, len(words)/wordsPerBlock*filterBlockSize)
	for block := range slices.Chunk(words, wordsPerBlock) {
		start := len(encoded)
		for _, word := range block {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
		encoded = binary.LittleEndian.AppendUint64(encoded, w.checksum(encoded[start:], w.size+int64(start)))
	}
	w.size += int64(len(encoded))
	if w.err == nil && !w.hasSpace() {
		w.err = errNoSpaceForFilter
	}
	if w.err == nil {
		_, w.err = w.file.Write(encoded)
	}
}

// hasSpaceForFilters reports whether the disk has space to spare. A disk that cannot tell has room for anything.
func (s *Store) hasSpaceForFilters() bool {
	if s.filterFileFloor == 0 {
		return true
	}
	usage, err := s.options.FS.GetDiskUsage(s.staging)
	return err != nil || usage.AvailBytes >= s.filterFileFloor+s.CompactionRoom()
}

// needsFilterFiles reports whether the keys are too many for filters in memory. The caller has s.mu.
func (s *Store) needsFilterFiles() bool {
	return s.alwaysFilterFiles || s.totalKeys()/mostKeysPerWord > s.filterRoom
}

// totalKeys returns about how many keys the replicas in use have. The caller has s.mu.
func (s *Store) totalKeys() (total int) {
	for _, h := range s.holdings {
		total += h.keys
	}
	return total
}

// mayWriteFile reports whether the limits on files allow a replica a new one. The caller has s.mu.
func (s *Store) mayWriteFile(h *holding) bool {
	return s.tended >= s.noFilesUntil && (len(s.filterFiles) < s.maxFilterFiles || s.hasOwnFile(h))
}

// hasOwnFile reports whether a replica has a file that it shares with no other, so that a new one would replace it. The
// caller has s.mu.
func (s *Store) hasOwnFile(h *holding) bool {
	return h.file != nil && !slices.ContainsFunc(s.holdings, func(other *holding) bool { return other != h && other.file == h.file })
}

// wordsBesideFile returns the size of the filter in memory that is to go with a replica's new file, or zero if the
// replica is to get no file. A quarter of the memory is left for the replicas that grow quickly.
func (s *Store) wordsBesideFile(h *holding) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.needsFilterFiles() || !s.mayWriteFile(h) {
		return 0
	}
	share := int(float64(s.filterRoom)*3/4*float64(h.keys)/float64(s.totalKeys()+1)) + 1
	free := s.filterRoom
	for _, other := range s.holdings {
		if other != h {
			free -= len(other.filter)
		}
	}
	if free < share { // Only now may a leader take a follower's memory.
		return max(0, min(share, s.roomForFilter(h)))
	}
	return share + h.spareWords(min(free-share, s.filterRoom/4))
}

// buildFilterFile gives a replica a file, and an empty filter in memory, if the store needs files. It reports whether it
// did. A file that cannot be written is no error, because the replica can do without it.
func (s *Store) buildFilterFile(ctx context.Context, h *holding, bounds keyspace.Bounds) (built bool, err error) {
	s.removeUnusedFilterFiles()
	words := s.wordsBesideFile(h)
	if words == 0 {
		return false, nil
	}
	if !s.hasSpaceForFilters() {
		s.noFilesUntil = s.tended + pauseAfterFailedFile
		return false, nil
	}
	s.filterFilesMade++
	f := &filterFile{name: s.options.FS.PathJoin(s.staging, fmt.Sprint("filter-", s.filterFilesMade)), seed: maphash.MakeSeed()}
	if f.file, err = s.options.FS.Create(f.name, stagingCategory); err != nil {
		s.noFilesUntil = s.tended + pauseAfterFailedFile
		return false, nil
	}
	s.filterFiles = append(s.filterFiles, f)

	// From here on spills add to the new filter in memory, so between them the two can miss no key.
	recent := make(filter, words)
	s.setBuilding(h, recent)
	s.yield(FilterBegun)
	w := &filterWriter{filterFile: f, hasSpace: s.hasSpaceForFilters}
	err = s.eachKey(ctx, bounds, w.add)
	w.endSegment()
	s.yield(FilterFilled)
	if err != nil || w.err != nil || f.reopen(s.options.FS) != nil {
		s.setBuilding(h, nil)
		s.noFilesUntil = s.tended + pauseAfterFailedFile
		return false, err
	}
	s.installFilter(h, recent, f, f.keys)
	return true, nil
}

// moveAFilterToDisk replaces the largest filter that has no file, if the store needs files. Such a filter was built
// while the keys were fewer, or had not all been counted, and has memory that the other replicas now need.
func (s *Store) moveAFilterToDisk(ctx context.Context) error {
	var largest *holding
	var bounds keyspace.Bounds
	s.mu.Lock()
	if s.needsFilterFiles() {
		for _, h := range s.holdings {
			if h.file == nil && h.filter != nil && (largest == nil || len(h.filter) > len(largest.filter)) {
				largest = h
				bounds = h.bounds
			}
		}
	}
	s.mu.Unlock()
	if largest == nil {
		return nil
	}
	_, err := s.buildFilterFile(ctx, largest, bounds)
	return err
}

// reopen opens a file that has been written, for reading.
func (f *filterFile) reopen(fs vfs.FS) error {
	err := f.close()
	if err == nil {
		f.file, err = fs.Open(f.name, vfs.RandomReadsOption)
	}
	return err
}

func (f *filterFile) close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	file := f.file
	f.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// removeUnusedFilterFiles deletes the files that no replica has. The two sides of a split share one for a time.
func (s *Store) removeUnusedFilterFiles() {
	if len(s.filterFiles) == 0 {
		return
	}
	used := map[*filterFile]bool{}
	s.mu.Lock()
	for _, h := range s.holdings {
		used[h.file] = true
	}
	s.mu.Unlock()
	s.filterFiles = slices.DeleteFunc(s.filterFiles, func(f *filterFile) bool {
		if !used[f] {
			f.close()
			s.options.FS.Remove(f.name) // If this fails, the file is deleted when the store next opens.
		}
		return !used[f]
	})
}

// fileToAsk returns the file that can tell whether Pebble lacks a row, or nil if there is none.
func (s *Store) fileToAsk(m *Miss) *filterFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.holdings.at(m.key.Table, m.key.Position); h != nil {
		return h.fileToAsk(m.name[0])
	}
	return nil
}

// fileToAsk returns the replica's file, unless it has none or the key may have been flushed since the file was written.
// The caller has s.mu.
func (h *holding) fileToAsk(hash uint64) *filterFile {
	if h.file != nil && h.filter.lacks(hash) {
		return h.file
	}
	return nil
}

// lacksRow is never true of a nil file.
func (f *filterFile) lacksRow(k Key) bool {
	return f != nil && f.lacks(dataKey(nil, sectionRows, k.Table, k.Position, k.Key))
}
