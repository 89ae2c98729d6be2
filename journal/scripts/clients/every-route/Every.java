import java.io.File;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.Callable;
import org.openapitools.client.*;
import org.openapitools.client.api.*;
import org.openapitools.client.model.*;

public class Every {
  static <T> T t(String name, Callable<T> call) {
    try {
      T got = call.call();
      String text = got instanceof File ? new String(Files.readAllBytes(((File) got).toPath())) : String.valueOf(got);
      text = text.replaceAll("[^!-~]+", " ");
      System.out.println("ok " + name + ": " + text.substring(0, Math.min(130, text.length())));
      return got;
    } catch (Throwable error) {
      System.out.println("FAILED " + name + ": " + error.toString().replaceAll("\\s+", " "));
      return null;
    }
  }

  static String key() { return System.currentTimeMillis() + "/" + UUID.randomUUID(); }
  static Leg leg(String account, long amount) { return new Leg().account(account).amount(amount); }

  public static void main(String[] a) throws Exception {
    ApiClient[] c = new ApiClient[3];
    for (int n = 1; n < 3; n++) {
      c[n] = new ApiClient().setBasePath(a[0]).setSslCaCert(Files.newInputStream(Path.of("../cert.pem")));
      c[n].setBearerToken(a[n]);
    }
    var t1 = new TransfersApi(c[1]); var t2 = new TransfersApi(c[2]);
    var e2 = new EntriesApi(c[2]); var a1 = new AccountsApi(c[1]); var o = new OperationsApi(c[2]);
    var r1 = new ReservationsApi(c[1]); var r2 = new ReservationsApi(c[2]);
    t("health", o::getHealth); t("ready", o::getReadiness); t("metrics", o::getMetrics); t("network", o::getNetwork); t("webhook", o::getWebhook);
    String text = "M\u00fcller \u20ac \ud83d\ude00 <&>";
    var paid = t("pay", () -> t1.createTransfer(key(), new NewTransfer().addDebitsItem(leg("1:1", 100)).addCreditsItem(leg("2:1", 100)).reference(text).endToEnd("E"), null));
    t("get", () -> t1.getTransfer(paid.getId(), 0.0001, null)); t("receipt", () -> t1.getReceipt(paid.getId(), null));
    var page = t("statement", () -> e2.getStatement("2:1", null, null, null, null, true, null, true));
    t("all", () -> e2.getCooperativeStatement(0L, 10, 0L, System.currentTimeMillis(), true, 1L, false));
    t("csv", () -> { var it = e2.exportStatement("2:1", null, null, null, null, null, null); if (!it.contains(text)) throw new Exception(it); return it; });
    t("all csv", () -> e2.exportCooperativeStatement(null, null, null, true, null, true));
    t("camt", () -> e2.exportCamt053("2:1", null, null, null));
    t("positions", () -> e2.getPositions(null, null, null)); t("positions csv", () -> e2.exportPositions(null, null, null));
    t("progress", e2::getProgress); t("proof", () -> e2.getCreditProof(page.getData().get(0).getCursor()));
    t("return", () -> t2.createReturn(key(), new NewReturn().account("2:1").transfer(page.getData().get(0).getTransfer()).reason("AC04"), null));
    t("statement with a return", () -> e2.getStatement("2:1", null, null, null, null, null, null, null));
    for (String change : List.of("open", "freeze", "unfreeze", "close")) {
      var made = t(change, () -> a1.changeAccount("1:18446744073709551615", change, key(), null));
      t("get " + change, () -> a1.getAccountChange(made.getId(), null, null));
      t("account", () -> a1.getAccount("1:18446744073709551615", null));
    }
    t("list", () -> a1.listAccounts(null, null, null, 2, null)); t("list csv", () -> a1.exportAccounts(null, null));
    t("balance", () -> a1.getBalance("1:1", System.currentTimeMillis(), null));
    for (String end : List.of("all", "part", "reject")) {
      var made = t("reserve", () -> r1.createReservation(key(), new NewReservation().addDebitsItem(leg("1:2", 9)).addCreditsItem(leg("2:2", 9)).expiresInS(60), null));
      var id = t("notices", () -> { var all = r2.getNotices(null, 1.0, null).getData(); return all.get(all.size() - 1).getReservation(); });
      var done = t(end, () -> end == "reject" ? r2.rejectReservation(id, key(), null) : r2.acceptReservation(id, key(), new Acceptance().amount(end == "all" ? null : 4L), null));
      t("get its end", () -> t2.getTransfer(done.getId(), null, null)); t("reservation", () -> r1.getReservation(made.getId(), null));
    }
    var joint = t("joint", () -> t1.createTransfer(key(), new NewTransfer().addDebitsItem(leg("1:3", 1)).addDebitsItem(leg("2:3", 1)).addCreditsItem(leg("3:3", 2)).endToEnd("J").fullVote(true), null));
    var consent = t("sign", () -> new CoPayersApi(c[2]).signProposal(joint.getProposal()));
    t("add", () -> new CoPayersApi(c[1]).addSignature(joint.getId(), consent, null));
    t("batch", () -> t1.createTransfers(new Batch().addTransfersItem(new KeyedTransfer().idempotencyKey(key()).addDebitsItem(leg("1:4", 1)).addCreditsItem(leg("2:4", 1))), null));
    t("iso", () -> t1.sendMessage(new File("../pay.xml"), null));
    t("late", () -> { try { return t1.createTransfer(System.currentTimeMillis() - 70000 + "/late", new NewTransfer().addDebitsItem(leg("1:1", 1)).addCreditsItem(leg("2:1", 1)), null); } catch (ApiException it) { return Problem.fromJson(it.getResponseBody()); } });
    System.exit(0);
  }
}
