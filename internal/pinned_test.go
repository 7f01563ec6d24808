package internal_test

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

// untagged lists the types that are stored or sent, although no JSON tag or method leads to them.
var untagged = strings.Fields(`kv.OpKind kv.Test kv.Code wire.Kind snapshot.Step store.State liveness.Crowd admission.LoadLevel
	inventory.State changefeed.Kind changefeed.step changefeed.verdict changefeed.scanState
	eval.Assigned eval.KeyList`)

// formatName matches the names of the constants that give a method, a format's number or a record's key.
var formatName = regexp.MustCompile(`^[mM]ethod[A-Z]|^format(Version)?$|Format$|(Key|Prefix)$`)

// TestPinnedFormats pins the JSON of all that a node is built from: each struct that has a JSON tag, each method, the types
// that those lead to, and their constants. It reads the source, since reflection finds neither unexported types nor new ones.
func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	s := readNode(t)
	for _, file := range s.files {
		s.addRoots(file)
	}
	for _, object := range s.info.Defs {
		if c, ok := object.(*types.Const); ok && c.Parent() == c.Pkg().Scope() {
			if named, ok := c.Type().(*types.Named); ok && s.reached[named.Obj()] || formatName.MatchString(c.Name()) {
				s.lines[fmt.Sprintf("%s = %s", nameOf(c), c.Val().ExactString())] = true
			}
		}
	}
	for _, line := range slices.Sorted(maps.Keys(s.lines)) {
		f.Linef("%s", line)
	}
}

// A schema describes types, as a set of lines.
type schema struct {
	t          *testing.T
	fileSet    *token.FileSet
	files      []*ast.File
	packages   map[string]*types.Package
	info       types.Info
	declared   map[types.Object]ast.Expr
	signatures map[types.Object]*ast.FuncType
	reached    map[types.Object]bool
	lines      map[string]bool
}

// readNode reads the source of all that a node is built from.
func readNode(t *testing.T) *schema {
	s := &schema{
		t: t, fileSet: token.NewFileSet(), packages: map[string]*types.Package{},
		info:     types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}},
		declared: map[types.Object]ast.Expr{}, signatures: map[types.Object]*ast.FuncType{},
		reached: map[types.Object]bool{}, lines: map[string]bool{},
	}
	s.Import(module + "internal/server/node")
	return s
}

// Import implements types.Importer. For speed it leaves other modules unresolved, and their types are pinned by name.
func (s *schema) Import(path string) (*types.Package, error) {
	dir, ours := strings.CutPrefix(path, module+"internal/")
	if !ours || strings.HasPrefix(dir, "lab/") || dir == "server/console" { // The console's JSON goes only to its own page.
		return nil, errors.New("the package has none of the nodes' formats")
	}
	if s.packages[path] != nil {
		return s.packages[path], nil
	}
	names, _ := filepath.Glob(dir + "/*.go") // The pattern is valid.
	var files []*ast.File
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(s.fileSet, name, nil, parser.SkipObjectResolution)
		if err != nil {
			s.t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{Importer: s, Error: func(error) {}}
	s.packages[path], _ = config.Check(path, s.fileSet, files, &s.info)
	s.files = append(s.files, files...)
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.TypeSpec); ok && s.info.Defs[spec.Name] != nil {
				s.declared[s.info.Defs[spec.Name]] = spec.Type
			} else if function, ok := node.(*ast.FuncDecl); ok && s.info.Defs[function.Name] != nil {
				s.signatures[s.info.Defs[function.Name]] = function.Type
			}
		}
	}
	return s.packages[path], nil
}

// addRoots describes a file's tagged structs, untagged types and methods.
func (s *schema) addRoots(file *ast.File) {
	prefix := file.Name.Name + "."
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.TypeSpec:
			if hasJSONTag(node.Type) || slices.Contains(untagged, prefix+node.Name.Name) {
				s.addType(s.info.Defs[node.Name])
				return false
			}
		case *ast.StructType:
			if hasJSONTag(node) {
				s.describe(prefix+"(anonymous)", node)
			}
		case *ast.ValueSpec:
			if len(node.Values) == 1 && strings.Contains(types.ExprString(node.Values[0]), "Declare[") { // A method of the admin protocol.
				s.describe(prefix+node.Names[0].Name+" =", node.Values[0])
			}
		case *ast.IndexExpr:
			if slices.Contains([]string{"actor.Call", "actor.Claim", "actor.ClaimLogged"}, types.ExprString(node.X)) {
				s.addTypesIn(node.Index)
			}
		case *ast.CallExpr:
			if types.ExprString(node.Fun) == "actor.Typed" {
				s.addHandler(node.Args[0])
			}
		}
		return true
	})
}

// addHandler describes the request and the reply of an actor's method.
func (s *schema) addHandler(handler ast.Expr) {
	var signature *ast.FuncType
	switch handler := handler.(type) {
	case *ast.FuncLit:
		signature = handler.Type
	case *ast.SelectorExpr:
		signature = s.signatures[s.info.Uses[handler.Sel]]
	}
	if signature == nil {
		s.t.Fatalf("cannot find the signature of %s", types.ExprString(handler))
	}
	s.addTypesIn(signature.Params.List[1])
	s.addTypesIn(signature.Results.List[0])
}

func (s *schema) addTypesIn(root ast.Node) {
	for node := range ast.Preorder(root) {
		if ident, ok := node.(*ast.Ident); ok {
			s.addType(s.info.Uses[ident])
		}
	}
}

func (s *schema) addType(object types.Object) {
	if expr := s.declared[object]; expr != nil && !s.reached[object] {
		s.reached[object] = true
		s.describe(nameOf(object), expr)
	}
}

// describe adds a line for an expression, or for each of its JSON fields, and describes the types that it names.
func (s *schema) describe(name string, expr ast.Expr) {
	record, ok := expr.(*ast.StructType)
	if !ok {
		s.lines[name+" "+types.ExprString(expr)] = true
		s.addTypesIn(expr)
		return
	}
	for _, field := range record.Fields.List {
		tag := jsonTag(field)
		if tag == "-" {
			continue
		}
		if len(field.Names) == 0 {
			s.describe(name+" (embedded)"+tag, field.Type)
		}
		for _, ident := range field.Names {
			switch {
			case !ident.IsExported():
			case tag == "" || tag[0] == ',':
				s.describe(name+" "+ident.Name+tag, field.Type)
			default:
				s.describe(name+" "+tag, field.Type)
			}
		}
	}
}

func nameOf(object types.Object) string { return object.Pkg().Name() + "." + object.Name() }

func hasJSONTag(expr ast.Expr) bool {
	record, ok := expr.(*ast.StructType)
	return ok && slices.ContainsFunc(record.Fields.List, func(field *ast.Field) bool { return jsonTag(field) != "" })
}

func jsonTag(field *ast.Field) string {
	if field.Tag == nil {
		return ""
	}
	return reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("json")
}
