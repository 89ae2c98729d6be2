// Uses the client that `openapi-generator generate -g java` makes. See `test_clients.py`.

import java.nio.file.Files;
import java.nio.file.Path;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.AccountsApi;
import org.openapitools.client.api.EntriesApi;
import org.openapitools.client.api.TransfersApi;
import org.openapitools.client.model.Leg;
import org.openapitools.client.model.NewTransfer;
import org.openapitools.client.model.Problem;
import org.openapitools.client.model.Request;

public class Pay {
  static final double WAIT_SECONDS = 60;

  public static void main(String[] arguments) throws Exception {
    String payer = arguments[2], payee = arguments[3];
    ApiClient client = new ApiClient().setBasePath(arguments[0]).setReadTimeout(0);
    client.setBearerToken(arguments[1]);
    TransfersApi transfers = new TransfersApi(client);

    Request paid = pay(transfers, arguments[4], payer, payee, 1250);
    Request found = transfers.getTransfer(paid.getId(), null, null);
    System.out.println(paid.getStatus() + " " + found.getDebits().get(0).getAmount());
    save(transfers, paid, "committed.receipt");

    try {
      pay(transfers, arguments[5], payer, payee, (1L << 53) - 1);
    } catch (ApiException refusal) {
      Problem problem = Problem.fromJson(refusal.getResponseBody());
      Request aborted = problem.getRequest();
      System.out.println(problem.getCode() + " " + aborted.getDebits().get(0).getAmount());
      save(transfers, aborted, "aborted.receipt");
    }

    Request frozen =
        new AccountsApi(client).changeAccount(payer, "freeze", arguments[6], WAIT_SECONDS);
    System.out.println(frozen.getStatus() + " " + frozen.getChange());
    var statement =
        new EntriesApi(client)
            .getStatement(
                payer, null, null, null, null, null, null, true, null, null, null, null, null);
    System.out.println(statement.getData().get(0).getBalance());
    // The HTTP library's idle threads would keep the program alive for a minute.
    System.exit(0);
  }

  static Request pay(TransfersApi transfers, String key, String payer, String payee, long amount)
      throws ApiException {
    NewTransfer transfer =
        new NewTransfer()
            .addDebitsItem(new Leg().account(payer).amount(amount))
            .addCreditsItem(new Leg().account(payee).amount(amount));
    return transfers.createTransfer(key, transfer, WAIT_SECONDS);
  }

  static void save(TransfersApi transfers, Request request, String name) throws Exception {
    Files.move(transfers.getReceipt(request.getId(), null).toPath(), Path.of(name));
  }
}
