import java.lang.reflect.Field;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Runs a task of every 10 minutes as many minutes late as each argument says, and prints in how many it is due again. */
public class Late {
    public static void main(String[] args) throws Exception {
        ScheduledThreadPoolExecutor pool = new ScheduledThreadPoolExecutor(1, work -> null);
        for (String minutes : args) {
            ScheduledFuture<?> task = pool.scheduleAtFixedRate(() -> {}, 10, 10, TimeUnit.MINUTES);
            pool.getQueue().clear();
            Field time = task.getClass().getDeclaredField("time");
            time.setAccessible(true);
            time.setLong(task, System.nanoTime() - TimeUnit.MINUTES.toNanos(Long.parseLong(minutes)));
            ((Runnable) task).run();
            System.out.println(Math.round(task.getDelay(TimeUnit.SECONDS) / 60.0));
        }
    }
}
