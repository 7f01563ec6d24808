//go:build keepers

package drill

func init() { All = append(All, Keepers) }
