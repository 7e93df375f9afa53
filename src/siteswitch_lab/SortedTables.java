// Writes one Cassandra node's files without the node. sorted_tables.py runs it.
//   owned PAGES AFTER THROUGH   prints the numbers of the pages in that range of the ring, by token
//   write FOLDER TABLE INSERT   reads names and bodies, each after its length, in that order, and writes one table

import java.io.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.apache.cassandra.dht.Murmur3Partitioner;
import org.apache.cassandra.io.sstable.CQLSSTableWriter;

public class SortedTables {
    public static void main(String[] words) throws IOException {
        if (words[0].equals("owned")) {
            owned(Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3]));
        } else {
            write(words[1], words[2], words[3]);
        }
        System.exit(0);
    }

    static void owned(long pages, long after, long through) {
        var owned = new ArrayList<long[]>();
        for (long page = 0; page < pages; page++) {
            // If this were not the name that `write` is given, the writer would refuse the rows as out of order.
            var name = "v1/page/Page-" + page + ".0-" + (2 * page + 1);
            var key = ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8));
            long token = Murmur3Partitioner.instance.getToken(key).getLongValue();
            if (after < through ? after < token && token <= through : after < token || token <= through) {
                owned.add(new long[] {token, page});
            }
        }
        owned.sort((one, other) -> Long.compare(one[0], other[0]));
        try (var out = new PrintWriter(new BufferedOutputStream(System.out))) {
            owned.forEach(each -> out.println(each[1]));
        }
    }

    static void write(String folder, String table, String insert) throws IOException {
        var in = new DataInputStream(new BufferedInputStream(System.in, 1 << 20));
        var builder = CQLSSTableWriter.builder().inDirectory(folder).forTable(table).using(insert);
        try (var writer = builder.sorted().build()) {
            for (String name; !(name = in.readUTF()).isEmpty(); ) {
                writer.addRow(name, ByteBuffer.wrap(in.readNBytes(in.readInt())));
            }
        }
    }
}
