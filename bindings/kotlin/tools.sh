# Source this in CI. It puts Kotlin 2 on PATH and installs JNA, unless they are there.
kotlin_home=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)/target/kotlin
if ! command -v kotlinc >/dev/null; then
    [ -x "$kotlin_home/bin/kotlinc" ] || micromamba create --quiet --yes --prefix "$kotlin_home" -c conda-forge 'kotlin=2'
    export PATH=$kotlin_home/libexec/kotlin/bin:$kotlin_home/lib/jvm/bin:$PATH JAVA_HOME=$kotlin_home/lib/jvm
fi
export JNA=${JNA:-/usr/share/java/jna.jar}
[ -f "$JNA" ] || { apt-get update -qq && apt-get install -qq --yes libjna-java; } >/dev/null
