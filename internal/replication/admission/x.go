package admission

import (
	"os"
	"strconv"
)

var xv, _ = strconv.Atoi(os.Getenv("A1V"))
