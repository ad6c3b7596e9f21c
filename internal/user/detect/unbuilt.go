package detect

import "fmt"

// unbuilt are languages that no plan builds, each with its projects' files and a Procfile's line.
var unbuilt = []struct {
	name, sample string
	markers      []string
}{
	{"PHP", "php -S 0.0.0.0:$PORT -t public", []string{"composer.json"}},
	{"Rust", "target/release/server", []string{"Cargo.toml"}},
	{"Java", "java -jar target/app.jar", []string{"pom.xml", "build.gradle", "build.gradle.kts"}},
	{"Elixir", "_build/prod/rel/app/bin/app start", []string{"mix.exs"}},
	{".NET", "publish/app", []string{"*.csproj", "*.sln"}},
	{"Deno", "./server", []string{"deno.json", "deno.jsonc"}},
}

// checkIsBuildable fails if the folder has a project in one of those.
func (f *folder) checkIsBuildable() error {
	for _, l := range unbuilt {
		if found := f.glob(l.markers...); len(found) > 0 {
			return fmt.Errorf(`%s is of a %s project, and only Node, Python, Ruby and Go are built: deploy an image with --dockerfile or --image, `+
				`or install and build in the folder yourself, and create a Procfile with a line such as "web: %s"`, found[0], l.name, l.sample)
		}
	}
	return nil
}
