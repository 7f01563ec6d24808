package membership

import "fmt"

// The format of identity.json stands for the whole data folder, and a node reads it before anything else.
const (
	folderFormat = 9

	// oldestFolderFormat is that of the first release. This build reads all that such a folder holds as it is, but writes
	// things that the older program would misread or erase.
	oldestFolderFormat = 6
)

func checkFormat(path string, format int) error {
	switch {
	case format > folderFormat:
		return fmt.Errorf("%w: %s has format %d, and this build reads %d to %d; nothing was changed, so run the version that wrote it",
			ErrMisconfigured, path, format, oldestFolderFormat, folderFormat)
	case format < oldestFolderFormat:
		return fmt.Errorf("%w: %s has format %d, which is from before the first release and cannot be upgraded; nothing was changed. "+
			"To keep its tables, start the fleet with the program that wrote it, and run that program's `cellstone backup create DIR`. "+
			"Then start a new fleet of this version on empty folders, and run `cellstone backup restore DIR`", ErrMisconfigured, path, format)
	}
	return nil
}

// upgradeFolder makes older programs refuse the folder, before this one has written anything else to it. It is one atomic
// rename, so a power cut leaves either the old folder or the new one.
//
// If a process dies between that rename and the folder's sync, the next finds nothing to upgrade. It still syncs the
// folder before its replicas start: see fixBoot.
func (m *Member) upgradeFolder(format int) error {
	if format == folderFormat {
		return nil
	}
	if err := m.folder.saveIdentity(m.identity); err != nil {
		return fmt.Errorf("cannot upgrade %s from format %d, which needs a few KiB of free space; no data was changed: %w", m.cfg.Dir, format, err)
	}
	m.log.Info("upgraded the data folder, which older versions will now refuse", "from", format, "to", folderFormat)
	return nil
}
