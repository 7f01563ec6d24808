package cell

import "github.com/cellstone/cellstone/internal/model/percell"

// TablesNamed returns the tables of a cell that stands alone for which a name stands, including those that are being dropped.
func (m *Map) TablesNamed(name string) (tables []string) {
	for _, t := range m.Tables {
		if (!t.Copy || t.Dropping) && percell.Covers(name, t.Name) {
			tables = append(tables, t.Name)
		}
	}
	return tables
}
