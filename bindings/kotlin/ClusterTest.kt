// The jar against a real three-node cluster, run by the `instep` program on PATH. It throws at the first failure.

import instep.*
import java.io.File
import java.time.Duration
import java.time.temporal.ChronoUnit
import kotlin.io.path.createTempDirectory
import kotlin.random.Random
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*

val WAIT: Duration = Duration.ofSeconds(30)

class Site(val scratch: File) {
    fun admin(vararg arguments: String) {
        val keys = arrayOf("--cluster=$scratch/cluster/cluster.toml", "--admin=$scratch/cluster/admin.key")
        check(ProcessBuilder("instep", "space", *arguments, *keys).inheritIO().start().waitFor() == 0)
    }

    fun enrol(name: String): String {
        admin("grant", "north", initDevice("$scratch/$name", "$scratch/cluster/cluster.toml"), "--role=writer")
        return "$scratch/$name"
    }
}

inline fun <reified E : InstepException> fails(call: () -> Unit) {
    val thrown = runCatching(call).exceptionOrNull()
    check(thrown is E) { "expected ${E::class.simpleName}, got $thrown" }
}

fun same(actual: Any?, expected: Any?) = check(actual == expected) { "expected $expected, got $actual" }

fun aTabletWorksOfflineSkipsAPhotoAndFetchesIt(site: Site) {
    val pixels = Random(1).nextBytes(1_000_000)
    val officeDevice = Device(site.enrol("office"))
    val north = officeDevice.spaceId("north")
    val office = officeDevice.join(north, null)
    val photo = office.create("photo", Content.Bytes(pixels))
    office.waitSaved(photo, WAIT)

    val folder = site.enrol("tablet")
    val offline = Device(folder, offline = true)
    val order = offline.join(north, listOf("work_order")).create("work_order", Content.Json("""{"title":"Gleis 🚧"}"""))
    fails<InstepException.TimedOut> { offline.space(north).waitSaved(order, Duration.ZERO) }
    fails<InstepException.Invalid> { offline.space(north).waitSaved(order, Duration.ofMillis(-1)) }
    fails<InstepException.Invalid> { offline.space(north).change(order.id, Content.Json("\"${"🚧".take(1)}\"")) }
    fails<InstepException.Invalid> { offline.space(north).get("🚧".take(1)) }
    fails<InstepException.TypeNotSelected> { offline.space(north).create("photo", Content.Bytes(pixels)) }
    fails<InstepException.Locked> { Device(folder) }
    offline.shutdown()

    var cursor = office.eventCursor()
    val tabletDevice = Device(folder)
    val tablet = tabletDevice.space(north)
    same(tablet.sync(WAIT).refused.size, 0)
    tablet.waitSaved(order, ChronoUnit.FOREVER.duration)
    do {
        val page = office.events(cursor, WAIT)
        check(page.cursor != cursor) { "the office heard nothing of the order" }
        cursor = page.cursor
    } while (page.events.none { it is Event.Changed && order.id in it.ids })
    office.sync(WAIT)
    same(office.get(order.id).json, """{"title":"Gleis 🚧"}""")
    office.keepTable("work_order", indexes = listOf(listOf("title")))
    val sql = "SELECT id FROM work_order WHERE value->>'title' = ?"
    same(office.query(sql, """["Gleis 🚧"]""").rows, """[["${order.id}"]]""")
    same(tablet.status().digest, office.status().digest)
    same(tablet.listObjects(state = State.SKIPPED).items.map { it.heads }, listOf(listOf(photo.change)))
    fails<InstepException.NotHeld> { tablet.payload(photo.id, photo.change) }

    same(tablet.fetch(photo.id, WAIT).entry.state, State.PRESENT)
    check(tablet.openBytes(photo.id)!!.use { it.read(0u, 2_000_000u) } contentEquals pixels)
    tablet.edit(tablet.get(order.id), Content.Json("""{"title":null,"sim":89490200001234567890,"x":1234567890123456.78}"""))
    same(tablet.get(order.id).json, """{"sim":89490200001234567890,"x":1234567890123456.78}""")
    tablet.delete(order.id)
    fails<InstepException.Deleted> { tablet.change(order.id, Content.Json("{}")) }

    tablet.select(listOf("work_order"), onDemand = listOf("photo"))
    tabletDevice.setPace(Pace.THRIFTY)
    val before = officeDevice.changed(typeName = "photo").next
    val taken = tablet.create("photo", Content.Bytes(pixels))
    tablet.sync(WAIT)
    same(tablet.entry(taken.id).state, State.SKIPPED)
    same(officeDevice.changed(before, "photo", timeout = WAIT).items.map { it.space to it.id }, listOf(north to taken.id))
    listOf(officeDevice, tabletDevice).forEach { it.shutdown() }
    same(verifyDevice(folder), emptyList<String>())
}

// It all runs on one thread, and the waits that are cancelled would never end by themselves.
suspend fun waitsHoldUpNothingAndEndWhenCancelled(site: Site) = coroutineScope {
    val device = Device(site.enrol("suspending"))
    device.setPace(Pace.PAUSED)
    val space = device.join(device.spaceId("north"), listOf("note")).asynchronous()
    space.keepTable("note")
    val counts = space.watch("SELECT count(*) FROM note").map { it.rows }
    val events = space.watchEvents()
    val watching = List(200) { launch { counts.collect() } }
    val one = async { counts.first { it == "[[1]]" } }
    val note = space.create("note", Content.Json("{}"))
    one.await()
    val waits = watching + launch { space.sync() } + launch { space.waitSaved(note) } + launch { events.collect() }
    same(withTimeoutOrNull(10) { space.waitSaved(note) }, null)
    check(waits.all { it.isActive })
    waits.forEach { it.cancelAndJoin() }

    device.setPace(Pace.LIVE)
    same(events.filterIsInstance<Event.Saved>().first().change, note.change)
    same(space.sync().refused.size, 0)
    fails<InstepException.Invalid> { space.watch("SELECT * FROM absent").first() }
    device.shutdown()
    fails<InstepException.Closed> { counts.collect() }
}

fun main() {
    val site = Site(createTempDirectory("instep").toFile())
    val nodes = ProcessBuilder("instep", "cluster", "up", "${site.scratch}/cluster")
        .redirectError(ProcessBuilder.Redirect.INHERIT).start()
    try {
        check(nodes.inputStream.bufferedReader().lineSequence().any { it.startsWith("ready") })
        site.admin("create", "north")
        aTabletWorksOfflineSkipsAPhotoAndFetchesIt(site)
        runBlocking { withTimeout(300_000) { waitsHoldUpNothingAndEndWhenCancelled(site) } }
        println("the Kotlin test passed")
    } finally {
        nodes.destroy()
        nodes.waitFor()
        site.scratch.deleteRecursively()
    }
}
